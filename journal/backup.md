# Backup and restore

## Problem

Copying a running replica's directory is not a backup. Compaction replaces segments during the copy, the last segment grows, and recovery
treats a missing segment as the end of the log: a bad copy opens without an error and has less data. A restored cluster has further problems.
It has lost writes that sessions wait for, it brings back what was deleted or revoked, and replicas of the old cluster may still be running.

## What is copied

Only the chosen option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| The files of log, rows and index | The fastest start after a restore. But the backup would depend on three formats, and its digest needs an audit: on the source that fills the page cache, and on the copy it is a second pass. |
| The segment files alone | The same second pass, after deriving the rows in a scratch directory. |
| Frames, paged by log position without server state | Pins no files. But compaction can strip an entry whose successor is beyond the starting watermark, so the copy must chase the end of the log, and joined skips overlap what was copied. |
| **The frames of one pinned snapshot** | Chosen. It is what a peer receives, so it depends on the entry format alone, and a restore appends it with the ordinary log writer. |

The pin is a list of (open file, offset, length). It holds no tail and no run, and a replaced segment stays readable through its descriptor.
Pages are requests of 4 MiB instead of one stream: the server's response type and timeouts stay as they are, a page can be retried,
and four in flight overlap both disks with the network. The replica reads them with `O_DIRECT` and parses nothing.

A backup is one file with a checksum at its end, so no part can be missing, and one rename publishes it.

## The digest in one pass

The audit's digest sums the hashes of the winners, which are known only at the end. The verifier writes a 91-byte record for each entry to one
of up to 200 temporary files, by vector id, and then sorts one file at a time. That is under half a byte of memory for each entry of a large backup,
plus one map entry for each erased assistant. It shares the conflict order with the replica, but not the row table, so the drill's comparison of the two digests checks both.

It also refuses a log whose winner is bare. A ready replica can have one during a heal, and a cluster restored from it would refuse that assistant forever.

## Identity of a restored cluster

- **The cluster id stays**, because it is in every entry and so in the digest. `restored_at` separates the two clusters. Without it,
  `restore replica` with a later backup of the old cluster would inject keys and memories into the new one.
- **All secrets are new.** The backup then holds none, nothing else has to survive, and the new CA locks out the old replicas.
- **Tokens.** With the old token key, a session with a lost write gets `behind_token` forever. With a new key it gets `invalid_token` forever, unless the
  application discards stored tokens. So a token with a wrong signature and a timestamp before `restored_at` is ignored, which gives a forger no more than sending none.
- **Keys.** Revoking all by default is safe, but changes the digest and stops every application without being asked. Keeping them by default brings back a
  leaked key. Neither is a default, so the command refuses until the operator chooses.
- **Deletions** cannot keep their origins, because the writes between them are lost and sequences have no gaps. They become entries of a new origin.
  They keep their timestamps: with new ones, an erase from a cut-off region would also hide later memories that the backup holds.

## Mistakes

The first version wrote the data to `r1-1/data` and the configuration last, and assumed that this ruled out an empty start. The drill's first restore
then audited 0 memories instead of 339: the harness sets another `data_directory`, and four empty replicas in contact with each other are a ready cluster.
An operator would do the same. Each `replica.toml` now has `restored_watermark`, which recovery adds to the missing dependencies.
That also keeps a partly filled region from serving before the deletions have arrived.

The first measurement showed 53 to 64 MB of the log in the page cache after three backups. With the scrub turned off, a backup of 118 MB left 0.2 MB.

## A delete that a put has superseded

Compaction removed such a delete after an hour. A later export of deletions missed it, and the restore brought the deleted content back,
although the operator had passed `--deletions`. The manual only advised exporting more often.

| Option | Result |
|---|---|
| Export a delete for every put | A restore would lose each memory that was merely overwritten, instead of returning its backed-up version. |
| Refuse an export that meets a skip | Any overwrite causes one, so late exports would always fail. |
| Record the deleted generation in the put | A format change, and the put's replica may not hold the delete. |
| **Only a later delete removes a delete** | Chosen. It keeps at most one tombstone for each id, which that id would also keep if it were never written again. |

## Measurements

[Performance](figures-of-earlier-builds.md#backup) has the figures. A debug build on two cores reaches 260 to 300 MB/s, which is under a third of `dd`, and is limited by CPU.
At a load average of 20 the same backup took 10.3 to 11.5 s. Whether a release build reaches disk speed is open. In a profile of a 118 MB backup the largest items
were the kernel's clearing of new pages (22%) and its copy into the page cache (7%); no function of the command exceeded 5%.

## Not done

Incremental backups: `since` already selects the suffix of the log, but a chain needs its own verification and expiry. Resuming after a restart of the source.

## Several shards

A backup of several shards is a directory with one unchanged backup file for each, whose header names its shard and range. One file for all would have needed a new container format, and `restore replica` would have read all of it.
Every reader builds a shard map from the headers, so a missing, repeated or foreign file fails as a wrong map does.

The shards are copied at different times, so one file can have a revocation that the others lack. The headers cannot show that: a key that is active in one and absent from another may also be new. So a restore stages all logs, collects the revocations from their entries, and appends the missing ones. Gossip would spread them too, but a shard that starts alone would accept the key until then.

The shards are copied one after another, which was not measured at size. Deletions from a shard's descendants are accepted, but no test has them, since no shard can split yet.
