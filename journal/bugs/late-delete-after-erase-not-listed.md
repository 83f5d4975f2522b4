# A conflict was in the trace, but not in the list or the counter

- **Found by:** An independent tester, which is a model, with a checker of recorded histories.
- **Symptom:** After a put, a patch, an erase and a delete whose key precedes the patch, the trace reported the patch as lost to the delete. `recallstore conflicts` and `recallstore_conflicts_total` omitted it.
- **Cause:** The worker compared a new row only with the rows that its replica might not have held, unless the planner had marked the write as superseded. The planner does not mark a delete that finds its memory erased.
- **Fix:** The worker no longer relies on the mark for this. A row whose timestamp does not exceed all that its replica is known to have held is compared with its memory's whole history.
- **Cost:** One lookup of the rows and one read of an entry for each such write, on every replica.
- **Test:** `an_update_that_a_late_delete_undoes_after_an_erase_is_listed_and_counted` in the simulator's `conflict_reports.rs`. Every seed now also compares the list and the counter with the traces (`c5_conflict_sources.rs`).
