# An update on old disks lost to a version that its session had read

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** A cut-off region started on snapshots of its block devices, and acknowledged a patch. After the heal, a put that the session had read replaced it.

**Cause.** A token omitted every version that all members had held.
The first test sometimes passed, because it took its token as soon as a trace listed all holders. Tokens omit a version only a round of heartbeats later.

**Fix, in part.** A token keeps the newest of those versions, and an update waits for it. A snapshot normally holds all that precedes it, so it lacks that version if it lacks any.

**Remains.** A snapshot from a partition can hold a newer version and lack an older one. A delete that a session only observed is not kept either. An exact fix lists every origin that the session has ever read, which does not fit into a header.

**Cost.** About 30 characters in the token of a session that has read a memory.

**Test.** `an_update_on_reverted_disks_waits_for_the_newest_version_that_its_session_read` in the simulator, and `test_update_on_old_disks_survives_version_that_its_session_has_read`. `test_update_on_old_disks_supersedes_version_that_its_session_read` has both cases, and the second is expected to fail.
