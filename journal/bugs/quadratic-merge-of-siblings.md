# Patches on both sides of a partition hung a search

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** After 300 alternating patches of one memory in each of two regions, the first search took 3.6 s of CPU on an event loop.

**Cause.** `assign_roles` scanned all siblings for each field that outranked its neighbor, which every field does when two origins alternate. Flushes, compaction, audits and backup verification call it too. The work budget counted a record as 200 ns, whatever its size.

**Fix.** One pass collects the best sibling of each listed field. The budget of an event loop counts the bytes of field revisions.

**Cost.** None.

**Test.** `test_search_is_cheap_after_patches_on_both_sides_of_partition` in `tools/regressions/resources/test_request_cpu_time.py`.
