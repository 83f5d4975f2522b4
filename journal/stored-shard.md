# Which shard a replica serves

With several shards, three things can name a replica's shard: its configuration, its copy of the map, and its data. If an operator swaps two disks or mistypes a boundary, the replica would answer "not found" for data that exists, and take writes that no reader finds.
Worse, a replica admits an unknown peer that has entries, so one misplaced member would merge two shards' logs for good.

## The decision

A replica starts only if all three agree, and two replicas link only if their shards' ids and ranges are equal. That check precedes the admission of unknown peers.
The range is a field of the snapshot, and reads and writes check it there, although it cannot change yet. An online split can then publish a narrower range with one pointer swap, and a read that has waited still checks the range of the data that it reads.

The cost is two string comparisons for a read and four for a write.

## Where the data records its shard

| Option | Verdict |
|---|---|
| Mixed into the cluster id of every file header, as `restored_at` is | No new file, and it cannot be lost. But a split changes the id, and would have to rewrite every header. |
| In the name of an empty file | Corruption cannot reach it, but two boundaries of 256 bytes do not fit in a name. |
| Two state files in every log, without which it does not start | The first design. A cluster with one shard would gain a new way not to start: two corrupt small files, a start during read errors, or an upgrade on a full disk. Today it survives all three. |
| Two state files, except for the shard `s` | Built. A log without them belongs to `s`, which is also what the data of 0.4.0 is. |

The last option has one more case to rule out than the third: a log that has lost both files, on a replica whose configuration says `s` although its shard has another id. The map catches that, because a replica whose map lacks its configured shard does not start.
Files that exist but are unreadable never count as absent.

A split made that case real, because the configuration can stay at `s`. [The split](shard-split.md#the-record-of-s) says how it is ruled out now.

## The map's file

`replica.shards` is outside the data directory, because a replica with a new disk needs it. It has a checksum, because the merge is a union: one flipped bit in a name would become a member on every replica, which no command could remove.
It is still TOML, and the checksum is optional, so that an operator can edit it after all hosts have moved at once.

A cluster with one shard has no such file, and builds its map from its members.

## One wire version

The hello had to change for the shard, and forwarding and gossip are new protocols. Keeping the negotiation would have meant a fallback for each. Peers now link only with an equal version, which removed the padding of hellos and heartbeats, two optional fields, the keepalive's two modes and a special case of the clock.
An upgrade becomes a partition between the old and the new regions, which the store must survive anyway. The version is still sent twice, so that 0.4.0 reads a range of one version and logs a clear refusal.
