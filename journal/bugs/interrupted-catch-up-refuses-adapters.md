# An interrupted catch-up refused the writes of adapters

- **Found by:** An independent tester, which is a model, in a test of the [refusal of reads](interrupted-catch-up-served-after-heal.md). Release 0.3.0 does not have this bug.
- **Symptom:** Both replicas of a region restarted, and a partition interrupted their catch-up. Until the heal, they refused LangGraph's puts and deletes, and also erases, imports, deletes by filter and conditional puts. `/readyz` answered 200.
- **Cause:** Adapters read before they write, and `Snapshot::check_readable` also guarded the writes that depend on the stored state.
- **Fix:** The refusal during the partition is removed, with its field in the heartbeat, and W4 and R4 no longer have that exception. The refusal after the heal stays.
  Passing only the writes was rejected. An adapter's read before a write is an ordinary read, and the answer to a conditional put or an import reveals the same old state.
- **Cost:** Until the heal, such a region serves memories that were deleted while it was down, as release 0.3.0 does.
- **Test:** The first test of `tools/regressions/membership/test_interrupted_catch_up_writes.py`.
