# Two full regions waited for each other's compaction

**Found by** the developer, which is a model, by reading.

**Symptom.** After a heal of two regions whose disks had filled during the partition, deletes succeeded but `compact` freed nothing.

**Cause.** Compaction waits for all ready peers. If every disk is full, none goes out of service, and the other region could not apply the deletes behind its backlog.

**Fix.** Compaction does not wait for a peer that a full disk has blocked for the stale timeout, unless no peer is more current.

**Cost.** That peer later receives bare entries, and refuses reads of their assistants until the deletes follow.

**Test.** `an_erase_frees_a_full_region_after_a_heal_with_another_full_one` in `tools/simulator/tests/simulator/full_disks.rs`.
