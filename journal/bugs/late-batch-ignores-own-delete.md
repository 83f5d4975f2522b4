# A late batch kept updates of the memory that it deleted

- **Found by:** An independent tester, which is a model, in a test of the fixes for late puts. Release 0.3.0 does not have this bug.
- **Symptom:** A batch deleted an id and put it again. Its repeat reached a cut-off region that had updated the old memory, and after the heal the memory had that update's text.
- **Cause:** `collect_later_records` keeps later fields for a put even if its batch deletes the id first. The simulator's `check_kept_updates` requires the same.
- **Fix:** None yet. Both should skip each id that the batch deletes.
- **Test:** `tools/regressions/test_late_batch.py`, which is expected to fail.
