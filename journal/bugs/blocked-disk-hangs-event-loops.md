# A blocked disk stopped all answers of a replica

- **Found by:** CI, in which `test_overload_refusals_do_not_wait_for_the_queue` failed. Its scenario then failed in 3 of 30 runs. The cause is in release 0.3.0 too.
- **Symptom:** If the disk began to block writes just before a compaction, the replica answered no request, not even a read or a probe, and sent no heartbeat until the disk recovered.
- **Cause:** `seal_log_on_request` closed the active segment while it held the lock of `publish_snapshot`. Closing truncates the file to free its reserved space, and the kernel stack showed the commit thread in `ftruncate`. The next change of the cluster's view then waited for that lock while it held the core's lock, which every event loop needs.
- **Fix:** The segment is closed before the snapshot is published. No other caller of `publish_snapshot` touches a file under its lock.
- **Wrong guesses:** That the lookup of a refused write's key turned `overloaded` into another code, and that the replica answered `stalled`. Counting the results showed only timeouts.
- **Cost:** None.
- **Test:** `tools/regressions/resources/test_blocked_disk.py`.
