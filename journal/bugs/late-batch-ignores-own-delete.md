# A late batch kept updates of the memory that it deleted

- **Found by:** An independent tester, which is a model, in a test of the fixes for late puts. Release 0.3.0 does not have this bug.
- **Symptom:** A batch deleted an id and put it again. Its repeat reached a cut-off region that had updated the old memory, and after the heal the memory had that update's text.
- **Cause:** `collect_later_records` kept later fields for a put even if its batch deleted the id first. The simulator's `check_kept_updates`, the black-box check and a regression test required the same.
- **Fix:** A batch keeps no field of an id that it deletes, and the updates are reported as lost. The simulator now rejects a merging update for such an id. No other request can both remove and put a memory: an erase, a delete by filter and an import each have one kind of entry.
- **Cost:** Such a batch removes the concurrent updates that it used to keep, as C3 requires. It adds no wait or refusal.
- **Test:** `tools/regressions/writes/test_late_batch.py`, and `test_late_batch_keeps_updates_only_of_the_ids_that_it_does_not_delete` in `test_late_writes.py`.
