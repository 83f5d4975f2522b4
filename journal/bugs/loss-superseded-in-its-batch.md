# A lost delete was not marked as superseded by its own batch

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A batch deleted a memory and put it again, and the delete was lost. The runbook had the operator repeat it, which deleted the live memory.
- **Cause:** `is_superseded` compared timestamps, and a batch has only one.
- **Fix:** `is_superseded_in_batch` compares the sequences.
- **Cost:** One more lookup for each listed loss.
- **Test:** `test_lost_delete_is_superseded_by_following_put` in `tools/regressions/repair/test_loss_runbook.py`.
