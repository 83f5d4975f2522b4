# Replicas in one cgroup each assumed all of its memory

**Found by** an independent reviewer, which is a model, by reading release 0.3.0.

**Symptom.** None was observed. Two caches could each grow to the whole limit, which would end in a kill.

**Cause.** Only members with the same host in their URLs counted as sharing the memory.

**Fix.** Partial. Every 2 s, a replica counts the `serve` processes in the cgroup that sets its limit, and divides the limit for its cache by that. The default budget uses the count at the start, so it misses the replicas that start later. Shrinking it would need tails, windows and pools that resize while they are in use, which was not attempted.

**Cost.** Two reads of procfs for each process of that cgroup.

**Test.** `test_replicas_in_one_cgroup_divide_its_limit` in `tools/regressions/resources/test_memory_limit.py`.
