# One region's index backlog blocked the purges of all others

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** With one stalled index and one concurrently updated memory, healthy replicas kept all deleted content past the deadline.

**Cause.** A peer's backlog refused merging updates like client writes, and a purge started only after all of them.

**Fix.** A peer's backlog only delays merging updates. If they are refused for another reason, a partial pass purges the other content.

**Cost.** The slow region falls further behind by these updates, and stops serving if it applies nothing for 50 s.

**Test.** `test_stalled_region_does_not_block_purge_in_other_region` in `tools/regressions/resources/test_stalled_index.py`.
