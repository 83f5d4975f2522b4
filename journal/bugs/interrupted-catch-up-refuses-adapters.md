# An interrupted catch-up refuses the writes of adapters

- **Found by:** An independent tester, which is a model, in a test of the [refusal of reads](interrupted-catch-up-served-after-heal.md). Release 0.3.0 does not have this bug.
- **Symptom:** Both replicas of a region restarted, and a partition interrupted their catch-up. Until the heal, they refused LangGraph's puts and deletes, and also erases, imports, deletes by filter and conditional puts. `/readyz` answered 200.
- **Cause:** Adapters read before they write, and `Snapshot::check_readable` also guards the writes that depend on the stored state.
- **Fix:** None yet. The tester judged this worse than the old bug, because a cut-off region must take writes. The refusal stays, because the old bug served memories whose acknowledged deletes the replica had been offered, and the refusal ends with the heal or a restart. The guarded writes could pass as in any cut-off region, but adapters would also need writes that do not read.
- **Test:** `tools/regressions/test_interrupted_catch_up_writes.py`, which is expected to fail.
