# A large batch starved beside other writes of its memories

- **Found by:** An independent tester, which is a model, in a test of the fix for expensive plans.
- **Symptom:** A batch of 1,000 patches of 2.5 KB memories got `overloaded` in 27 of 27 attempts, while another client patched one of them ten times a second.
- **Cause:** `replan_write` did not repeat a plan of over 2 MiB on the commit thread, and each plan on the request's thread was outdated before its commit. Imports had the same fault.
- **Fix:** The commit thread copies the entries of the unchanged ids, and plans only the others (`plan/reuse.rs`). Only that work counts against the 2 MiB. Small writes take the same path, so the simulator checks it.
- **Open:** A write still starves if the changed ids alone need more than 2 MiB, as with 1,000 updates of one busy memory. Planning those on the commit thread stopped all commits for seconds, and holding the other writes back would also stop replication from their origins.
- **Cost:** The commit thread can spend its 2 MiB on a plan that it then abandons.
- **Later:** [Latches](../plan-latches.md) replaced the copying, and fixed the open case.
- **Test:** `tools/regressions/writes/test_batch_contention.py`.
