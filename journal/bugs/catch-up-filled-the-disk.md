# A returning replica filled its disk and never became ready

**Found by** two independent testers, which are models, on real processes.

**Symptom.** After a downtime in which its peers overwrote the data, a replica stayed `catching_up` with a full disk, and `compact` freed nothing.

**Cause.** Readiness needed space, while compaction and the ageing of entries needed readiness.

**Fix.** On a full disk, neither needs readiness, and normal passes do not wait for the end of a replay. A requested purge repeats its partial pass until the replica has caught up.

**Cost.** On such a disk, the retention of an entry can start before the replica serves it.

**Test.** `test_returning_replica_compacts_to_fit_its_backlog` in `tools/regressions/resources/test_disk_exhaustion.py`.
