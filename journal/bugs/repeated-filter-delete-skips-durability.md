# A repeated delete by filter was acknowledged too early

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A delete by filter with region durability found its memory already deleted, and got 504. Its repeat got 200 at once, although the other region lacked that delete.

**Cause.** A replay waited only for its own frame, which did not say what the attempt had relied on.

**Fix.** The frame's first entry stores those entries as parents, after a separator. A replay waits until its replica holds them and they have their second copy, and adds them to its token. The replica's current view would not do, because another replica can lack those entries.

**Cost.** 16 bytes for each origin that some member lacks. A repeat on a replica without those entries gets 504.

**Tests.** `test_repeated_delete_by_filter_waits_for_the_delete_that_it_relied_on` in `tools/regressions/writes/test_late_writes.py`.
