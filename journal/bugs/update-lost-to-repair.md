# An acknowledged update lost to the successor of a lost entry

**Found by** an independent tester, a model, on real processes of release 0.3.0. A reviewer, also a model, found the case of salvage files.

**How it showed.** An update was acknowledged within one link delay of a repair, or was in the salvage files of all its holders. The memory then had the version before the lost one, without the update.

**Cause.** The successor starts a generation, and its writer lacked the update.

**Fix.** A member refuses updates of the memory from before it reports its versions until it holds a copy or the skip. An update that still arrives after the successor is merged into its generation. Waiting for such an update would deadlock, because it follows the skip in its origin, and the skip depends on the successor.

An acceptance of the loss at first ended the checks for such updates, so one that arrived later stayed hidden. A reviewer, a model, suspected that, and a scenario reproduced it. The checks now go on, at the cost of one lookup for each loss after each flush.

**Cost.** A declaration takes about 0.5 s longer. Reads miss a late update from its arrival until its merge, about 250 ms.
Refusing those reads was designed, but not built. The merge needs all members, so the refusal would stop an assistant's reads for a whole partition, and it would need a record of the unmerged updates that survives a restart.

**Test.** `test_update_during_repair_is_refused_or_survives` and `test_update_survives_while_its_holders_await_repairs` in `tools/regressions/repair/test_loss_repair.py`. The latter's case `is_immediate` shows the reads that miss the update, and is expected to fail.
`an_update_behind_a_lost_entry_survives_an_early_acceptance` in the simulator.
