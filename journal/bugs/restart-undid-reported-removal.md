# A removed replica served again after a restart

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** A region that had learned of its removal restarted in a partition. It served deleted memories, and acknowledged writes that no member received.

**Cause.** A replica that is removed without a drain never receives that log entry, and kept its peers' report only in RAM.

**Fix.** The file `log/removed` keeps the report. As before, contact with all members shows that an unacknowledged removal was lost, and ends it.

**Cost.** After such a loss, a restart no longer returns the replica to service while a member is down.

**Test.** `test_removed_replica_stays_out_of_service_after_restart`, and `a_reported_removal_outlasts_a_restart_until_it_proves_lost` in the simulator.
