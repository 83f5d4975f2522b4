# An update on old disks lost to a version that its session had read

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** A cut-off region started on snapshots of its block devices, and acknowledged a patch. After the heal, a put that the session had read replaced it.

**Cause.** A token omitted every version that all members had held.
The first test sometimes passed, because it took its token as soon as a trace listed all holders. Tokens omit a version only a round of heartbeats later.

**Fix, in part.** A token keeps the newest of those versions, and an update waits for it. A snapshot normally holds all that precedes it, so it lacks that version if it lacks any. The delete or erase behind a get's 404 counts as such a version too.

**Remains.** A snapshot from a partition can hold a newer version and lack an older one. A delete that only a search or list showed is not kept either, because the index knows no exact time for it.
A search that precedes the replication of a delete records it with the assistant's newest timestamp, so the token can later keep that delete instead of a newer read. Seed 3008221898 on 24df673c showed this with one snapshot, and a new member that had copied only that disk.

No token of bounded size allows an exact decision. With n origins that wrote concurrently, a session can have read any subset, and a snapshot can hold any subset. Two sessions with different subsets and one token get the same answer from a snapshot that holds only one of the subsets, so a token needs n bits, and each restart adds an origin.
A fix must therefore refuse some updates that were safe. Refusing on every process that has not yet reached all members would stop the updates of all reading sessions after any restart while a member is down (W4).
A finer refusal is possible, and was not built: each replica saves the time up to which its disk has all that every member held, and a token has the time at which it omitted a read. That needs new stored state and a new field in heartbeats.

**Cost.** About 30 characters in the token of a session that has read a memory.

**Test.** The two scenarios `an_update_on_reverted_disks_waits_for_...` in the simulator, and `test_update_on_old_disks_survives_version_that_its_session_has_read`. `test_update_on_old_disks_supersedes_version_that_its_session_read` has both cases, and the second is expected to fail.
