# The E1 checker forgot a removal that was in a salvage file

- **Found by:** The simulator, with seed 30,017,310.
- **Symptom:** E1 failed, because a replica removed an entry whose superseder a removed member had never held.
- **Cause:** The checker was wrong. The replica had held the removal, and its ages recorded what the remaining members held. A read error then moved the removal into a salvage file, and the checker searched only the log of the new process.
- **Fix:** A simulated log records what its earlier processes have held, and a wipe or a restore replaces that record. Only the check of a removed entry uses it.
- **Test:** `compaction_does_not_wait_for_a_member_whose_removal_is_salvaged` in the simulator's `repairs.rs`.
