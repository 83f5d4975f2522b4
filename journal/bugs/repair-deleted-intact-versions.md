# A repair deleted an intact previous version or concurrent update

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After every copy of a put or update was corrupted, its memory was absent, although each log had the previous version or a concurrent patch. Of two consecutive lost versions, only the later was reported.

**Cause.** The test for a removed predecessor used one bound for each origin, so any compaction satisfied it. A lost entry counted as dead even if only another lost entry superseded it.

**Fix.** A normal pass keeps the header of the greatest dead version while another segment has a lower one whole, so the rows decide for each memory. Concurrent updates are kept in any case. A lost write gets a record unless an intact write of a client supersedes it.

**Limits.** A replica whose rows were derived from skips, as after a refill, keeps the old test, and can treat a previous version that has passed the retention as removed. During a purge, and before the first one after an upgrade, a repair can restore an older version if the previous one was already removed. The loss is reported in both cases.
`test_repair_on_refilled_replica_keeps_intact_previous_version` reproduces the first case, and is expected to fail. A skip does not name its memory, so without its rows a replica can only risk an absent memory or an older version.

Seed 3203532 of the simulator shows another case. Of three concurrent updates before a lost put, compaction had removed one, and the repair restored the merge of the other two. `keep_previous_header` keeps only the greatest dead version, and would have to keep each of its siblings. That was not attempted.

**Cost.** Up to one header for each overwritten memory stays until a later pass.

**Test.** `test_repair_keeps_intact_previous_version` and `test_repair_keeps_intact_concurrent_update` in `tools/regressions/test_loss_repair.py`. `test_earlier_of_two_lost_versions_is_reported` in `tools/regressions/test_session_loss_reports.py`.
