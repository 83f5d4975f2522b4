# A repair deleted an intact previous version or concurrent update

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After every copy of a put or update was corrupted, its memory was absent, although each log had the previous version or a concurrent patch. Of two consecutive lost versions, only the later was reported.

**Cause.** The test for a removed predecessor used one bound for each origin, so any compaction satisfied it. A lost entry counted as dead even if only another lost entry superseded it.

**Fix.** A normal pass keeps the header of the greatest dead version while another segment has a lower one whole, so the rows decide for each memory. Concurrent updates are kept in any case. A lost write gets a record unless an intact write of a client supersedes it.

**Limits.** A replica whose rows were derived from skips, as after a refill, keeps the old test, and can treat a previous version that has passed the retention as removed. The loss is reported.
`test_repair_on_refilled_replica_keeps_intact_previous_version` reproduces the first case, and is expected to fail. No rule for that replica can be right. Let it hold a put A, a skip that depends on a later entry, and the row of the lost put C.
If the skip stands for another memory, A is the previous version. If it stands for a put B of this memory, which its source removed after it had shipped A, then A is an older version.
Both histories leave the same bytes, because a skip does not name its memory. A member with its original rows can tell them apart, and its successor wins against the delete if it writes one [before that delete arrives](repair-ignores-versions-of-peers.md).

[Further cases](repair-restores-unflushed-older-version.md) restored an older version.

**Cost.** Up to one header for each overwritten memory stays until a later pass.

**Test.** `test_repair_keeps_intact_previous_version` and `test_repair_keeps_intact_concurrent_update` in `tools/regressions/repair/test_loss_repair.py`. `test_earlier_of_two_lost_versions_is_reported` in `tools/regressions/sessions/test_session_loss_reports.py`.
