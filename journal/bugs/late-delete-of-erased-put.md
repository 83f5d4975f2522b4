# A late delete had `superseded` and no report

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** A delete with an early key met a later put that an erase had hidden. Its receipt had `superseded`, although the memory was absent, and no conflict named it.
- **Cause:** The plan asked whether the greatest version had content, and not whether it was live. The report refused a put that had arrived erased as the winner, and an erase never wins over a delete.
- **Fix:** Such a delete has lost nothing, like one that meets a later delete. If its replica lacked the erase, the put was readable there, so the delete is superseded and is reported as lost to that put.
- **Failed attempt:** The first version did not plan the delete again after an erase that committed meanwhile, which 2 of 3,000 seeds showed. The second watched for an erase only if the plan was superseded, and missed one in the same commit as a repeated plan (seed 3,105,521).
- **Cost:** A delete is planned again after any erase of its assistant, as an update is.
- **Checkers:** Both expect the new receipt and refuse the old one. The simulator also requires the report, which it did not.
- **Test:** `a_late_delete_loses_to_an_erased_put_only_on_a_replica_that_lacks_the_erase` in the simulator's `conflict_reports.rs`, and `test_late_delete_of_erased_put_loses_nothing` in `tools/regressions/conflicts/test_conflict_reports.py`.
