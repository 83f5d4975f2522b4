# An erased put before its batch's delete has `superseded` and no report (open)

- **Found by:** A tester of the [fix for the opposite order](erased-late-write-had-no-report.md), which is a model, in 11 of 400 random histories. The bug is older than that fix.
- **Symptom:** A batch whose timestamped key precedes an erase puts and then deletes one id. The put's receipt has `superseded: true`, but no conflict is reported (C5). No data is affected.
- **Cause:** The receipt describes the put alone. `find_loss` lets the delete stand for the batch, and a delete loses nothing to an erase.
- **Repair to try:** Omit `superseded` from the receipt of a put whose batch later deletes that id, unless that delete has arrived superseded too. Replayed receipts need the same rule. A report would be wrong, because the batch has its whole effect. This was not built.
- **Test:** `test_erased_put_before_delete_of_its_batch_is_reported_if_superseded` in `tools/regressions/conflicts/test_erased_late_put_reports.py`, which is expected to fail.
