# A repair restored a version from before a lost delete

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A delete was lost without its row, and a later put had superseded it. After the loss of that put, the deleted version returned.
- **Cause:** `read_previous_state` saw only rows, and the delete had none.
- **Fix:** The repair treats each legible lost removal before the lost version like an erase of the memory.
- **Cost:** None.
- **Test:** `test_repair_does_not_restore_version_before_lost_delete` in `tools/regressions/test_loss_runbook.py`.
