# A large batch starves beside other writes of its memories

- **Found by:** An independent tester, which is a model, in a test of the fix for expensive plans.
- **Symptom:** A batch of 1,000 patches of 2.5 KB memories got `overloaded` in 27 of 27 attempts, while another client patched one of them ten times a second.
- **Cause:** `replan_write` no longer repeats a plan of over 2 MiB on the commit thread, and each plan on the request's thread is outdated before its commit.
- **Fix:** None yet. The earlier fix stays, because without it one such batch stopped all commits for seconds. Planning only the changed ids again is left to try.
- **Test:** `tools/regressions/test_batch_contention.py`, which is expected to fail.
