# A repair restored a version from before a lost delete

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A delete was lost without its row, and a later put had superseded it. After the loss of that put, the deleted version returned.
- **Cause:** `read_previous_state` saw only rows, and the delete had none.
- **Fix:** The repair treats each legible lost removal before the lost version like an erase of the memory.
- **Still open:** If the put is lost without its row too, no successor is written, and the deleted version is current again. A tester, a model, found that. Repeating a corrected delete, as is done for an erase, was not attempted. `test_unflushed_loss_does_not_return_version_before_lost_delete` is expected to fail.
- **Cost:** None.
- **Test:** `test_repair_does_not_restore_version_before_lost_delete` in `tools/regressions/repair/test_loss_runbook.py`.
