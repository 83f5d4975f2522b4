# The S7 checker took an entry for lost that was stored again

- **Found by:** The simulator, with seed 5,009,289.
- **Symptom:** S7 failed, because a repair restored a version with an update that the checker counted as lost.
- **Cause:** The checker was wrong. A fault had destroyed the only synced copy of that update while a peer was about to commit it. It stayed in the set of unrecoverable entries, so its later compaction counted as giving it up.
- **Fix:** A skip that replaces an intact copy on its own disk gives up nothing, so E1 checks it as any other compaction.
- **Failed attempt:** The entry first left that set as soon as any member committed it. In seed 21,004,297 a repair had rightly found no copy, and the peer then received one from that replica's memory before the skip was written.
- **Test:** `a_repair_restores_an_update_that_was_committed_after_its_only_disk_was_lost` in the simulator's `repairs.rs`.
