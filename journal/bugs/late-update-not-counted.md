# The counter missed a late update

- **Found by:** An independent tester, which is a model, as a counter that was one too low in healthy runs. The simulator's comparison of the counter with the list then showed a cause.
- **Symptom:** `recallstore conflicts` listed a late update that `recallstore_conflicts_total` did not count.
- **Cause:** The counter read a memory's history only down to one row below the concurrent writes. A late update is stored above the state that it found, but can have lost to the writer of any earlier version.
- **Fix:** The counter reads the whole history of a memory that has a new superseded write.
- **Cost:** One read for each retained version of that memory, on every replica.
- **Test:** `a_late_update_that_lost_to_an_older_version_is_counted` in the simulator's `conflict_reports.rs`.
