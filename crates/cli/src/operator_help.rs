//! The details that `--help` prints below the options of the commands for operators.

pub const CLUSTER_INIT: &str = "\
Regions are named r1, r2 and so on, and their replicas r1-1, r1-2 and so on. A shard has 2 to 64
replicas, and a cluster 1 to 512 shards. With N shards, replica REGION-K belongs to the shard at
index (K - 1) mod N. The dimension is at most 4096, and cannot change later.

--hosts takes one host for each replica, one for each region, or one for all. A hosts file needs
the same number of lines for each region, and # starts a comment. Replicas on one host can hold
both copies of a write, so give each its own disk.

The command writes nothing if one of its paths exists. It adds .gitignore files, so that Git
commits neither the secrets nor the data.";

pub const CLUSTER_ADD: &str = "\
--dir must hold ca.key. With your own CA, first write DIR/NAME/ yourself: copy another member's
files, and give the copy the new name, its [[members]] table and its certificate. The command
then uses that directory.

The name must be one that no shard has ever had. The new replica counts as an unreachable member
until it starts. A running `cluster up` does not start it, but the next one does.

If one of only two members is dead, the command reports an unknown outcome. Start the new
replica, and repeat the command.";

pub const CLUSTER_REMOVE: &str = "\
Mode drain waits for up to 5 s. It is refused while fewer than two other ready members hold the
replica's entries, while those entries would lose their second region, while an unreachable
member may know none of their holders, and during a split.

Modes unreachable and force are refused while a member is in contact with the replica. Mode
unreachable is also refused while another member is not ready, or has a new disk that has not
caught up. After an earlier removal without a drain, it also needs a replica that has heard from
the dead one since that removal and since its own start. Use both modes only for a replica that
will never run again, and never to end a partition.

A session whose write was lost with the replica gets session_write_lost once. A removed replica
keeps running and answers catching_up, so stop it and delete its directory.

The command updates [[members]] in each replica.toml under --dir, and renames the removed
replica's file to replica.toml.removed. Repeat it after a removal through the HTTP API.";

pub const CLUSTER_GROW: &str = "\
The command first writes the new replicas' directories and growth.json under --dir, which must
hold ca.key. It then adds each new replica once that runs, one at a time in each region of a
shard. Finally it splits the shard, and updates the files under --dir. Up to eight shards grow
at once.

It has no timeout, and prints what it waits for. Run it without options to resume it. To skip a
replica that was not added, delete its directory and its entry in growth.json, and resume. To
give up before the split, delete growth.json and the directories of the replicas that were not
added.

With your own CA, use `cluster add` and `shard split` instead. On a host that gains replicas,
the defaults of memory_budget_mb and worker_threads change only at a restart.";

pub const SHARD_SPLIT: &str = "\
Each member passes through these phases, which `shard list` shows:
  proposed   It serves the whole shard, and waits until all members know the plan.
  activated  It serves its child, and waits until all members hold every earlier write.
  detached   It replicates only its child, and removes the other half from its files.
  complete   It stores only its child.

The removal reads the log at up to 64 MiB/s, resumes after a restart, and needs free space for a
copy of the largest index file. A list of conflicts starts again in both children.

A split cannot be cancelled, and continues without the command. A repeat returns or awaits the
plan in force, and fails if --at or --upper differs from it. --wait has no timeout.";

pub const BACKUP_CREATE: &str = "\
The source is --replica, or the ready replica that reaches the most members. The command first
waits until that replica holds what its reachable peers held at the start, and fails if no
missing entry arrives within --timeout. If it meets a corrupt entry, it has the replica repair
that, and starts again.

With --allow-stale, it takes the replica with the most entries, does not wait, and names the
members that are ahead. If that replica cannot repair its log within 30 s, the backup has all
intact entries, and records the others as lost.

The printed digest is the one that `audit` gives at the backup's watermark. After SIGKILL or a
power loss, delete the recallstore-*.partial that is left beside FILE.";

pub const BACKUP_VERIFY: &str = "\
It detects any changed bit or truncation, and uses about 100 bytes of TMPDIR for each entry.
FILE can also be the directory of all shards, or the file of one.";

pub const EXPORT_DELETIONS: &str = "\
The file has names, ids and timestamps, but no content. Each backup needs its own file. Export
at least once in each tombstone retention, because the command fails after a longer gap. The
backup and its last export then stay restorable.

The command chooses its source as `backup create` does. If a shard does not answer, it fails,
but still updates the files of the others. After the first split, it turns FILE into a
directory.

The file also records each lost entry that may be a removal. A restored cluster refuses the
reads of that assistant until you repeat the removal and accept the loss, which can be necessary
even if the old cluster had accepted it.";

pub const RESTORE_CLUSTER: &str = "\
The new cluster keeps the backup's shards, cluster id and dimension, and the memories' origins,
sequences and ETags. Its members are those that the options describe. Its root key, token key
and certificates are new, and replicas and data directories of the old cluster are refused. The
backup can have any age.

A session token from before the restore counts as a new session. One that the old cluster issued
later gets invalid_token. API keys that were created since the backup are gone.";

pub const RESTORE_REPLICA: &str = "\
The replica must be stopped, and its data directory empty. The backup must be of this cluster
and shard, younger than the tombstone retention, and taken since the last split and restore.
Repeat an interrupted restore. If the backup records lost entries, the members recover those
that they hold; accept the others with `losses accept`.

With --hand-over, the old disk's writes merge as after a partition, and the command names the
memories that the cluster has deleted or put since, which stay as they are. It cannot know of an
expired delete, so it treats a memory as deleted if the old disk had received it and the cluster
no longer stores it. If only the old disk has a memory that was imported, or created before the
cluster's oldest tombstones, the command lists it and asks for --unverified. It needs about 100
bytes of RAM for each memory that is handed over.";

pub const LOSSES_LIST: &str = "\
After a lost add, put or update, the memory has its previous version if that is still stored,
and is otherwise absent. After a lost delete or erase, it is stored again, and its assistant's
reads get the error `repairing` until you accept the loss. Repeat the removal before you accept
it, unless it is marked as superseded. A lost revocation stays in force, but repeat it with the
root key so that `backup export-deletions` has it.

A name that is not verified was read from corrupt bytes, and can be slightly wrong. An unknown
write can be any of the above. docs/runbooks.md#lost-entries has the steps.";

pub const KEYS_CREATE: &str = "\
End a prefix with a separator, because acme also covers acme2. An admin key can create, list and
revoke only keys whose scope is within its own.

--rate-limit also allows a burst of that many requests. Further ones get 429 rate_limited.

A command with --idempotency-key cannot be repeated after the token key or the root key has been
replaced. Find its key in `keys list`, revoke it, and create another.";

pub const TOP: &str = "\
A slow request's time is divided among these phases:
  processing   It ran, or waited for a CPU.
  upload       It waited for the client to send its body.
  memory_wait  It waited for its tenant's share of the request memory.
  thread_wait  It waited for its tenant's share of the threads.
  disk_read    It waited for the disk.
  token_wait   It waited for a write that its token names.
  lock_wait    It waited for the other members to compare its ETag.
  commit       It was queued, synced and copied to a second replica.
  forwarding   It waited for another shard, which lists the same request id if it was slow there.

The figures are approximate. A replica tracks about 1,000 assistants in each 10 s, and beyond
200 requests a second it measures one short request in 16. The CPU time omits commits,
replication and compaction.";
