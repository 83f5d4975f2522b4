# Restarts postponed an erasure past its deadline

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A replica that restarted more often than a merge of its index takes kept deleted content in the index.

**Cause.** The last step of a purge merges the index into one run, and each process started that merge again.

**Fix.** A marker records that the log is purged and the index is not. A start that finds it deletes the index files, which ends the purge. The rebuild from the purged log keeps its progress across restarts.

**Cost.** A restart during that step causes a rebuild, during which searches are exact but slower.

**Test.** `test_erasure_that_takes_longer_than_the_uptime_ends` in `tools/regressions/erasure/test_erasure_deadline.py`.
