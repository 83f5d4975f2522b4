# A lost put did not return after the loss of a later update

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A put was lost, a client updated the repaired memory, and that update was lost too. A backup with the put left the memory absent.
- **Cause:** The recovery followed the loss records from the current version back to the put, and no record links a client's update to its generation's loss.
- **Fix:** Each repair starts the next generation. So the put also returns if the current generation exceeds its own by at most the number of the memory's losses since, and no stored entry in between has a client's generation. The update, if a second backup brings it later, is merged into the put.
- **Cost:** A recovery reads all loss records.
- **Test:** `test_put_is_recovered_after_loss_of_later_update` in `tools/regressions/repair/test_loss_repair.py`.
