# mem0's `delete_all` succeeded and left memories

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** It reported success although every delete was refused, or although a cut-off region held a match.
- **Cause:** `AsyncMemory` only logs failed deletes, and the adapter's list ignored what its replica lacked.
- **Fix:** `register_provider` wraps the method. Its lists wait for what all reachable members hold, and it raises `PartialWriteError` if the last list is not empty or a member is unreachable.
- **Cost:** The call takes at least 250 ms, and raises after its deletes while any member is down.
- **Test:** The first two tests of `tools/regressions/adapters/test_mem0_concurrency.py`.
