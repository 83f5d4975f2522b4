# A repeated delete by filter removed a memory that no longer matched

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** A memory was patched so that it no longer matched, and a delete by filter was acknowledged without deleting it. A repeat with the same key reached a cut-off region that lacked the patch, and the memory was gone after the heal.
- **Cause:** Each attempt evaluates the filter on its own replica.
- **Fix:** A repeat that would delete something first [waits for the members](early-partition-is-unreported.md), and gets `no_peer` if two or more stay uncovered. An acknowledged write has two copies, and so has all that an acknowledged delete by filter relied on (W1). So one dead replica, the usual reason for a repeat, refuses nothing. A [late put that keeps updates](late-put-kept-removed-update.md) uses the same rule.
- **Rejected:** Fixing the matches before the first attempt. The client would list up to 10,000 ids and delete them by id, which loses the atomic check that each still matches, and helps only the bundled clients.
- **Cost:** A call whose first attempt has an unknown outcome cannot be finished in a cut-off region. The caller can make a new call. A caller that makes its own timestamped keys must send `Recall-First-Attempt` there.
- **Limits:** The server makes this check before it submits a write, so the simulator does not run it. The first version missed a put that met the later update only when the commit planned it again. The commit now returns such a plan to its request.
- **Test:** `test_late_delete_by_filter_keeps_a_memory_that_its_first_attempt_kept` and `test_repeated_delete_by_filter_is_accepted_while_one_member_is_down`, in `tools/regressions/writes/test_late_writes.py`, and the simulator's `a_late_put_that_meets_a_later_update_in_the_commit_queue_returns_to_its_host`.
