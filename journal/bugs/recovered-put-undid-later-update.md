# A recovered put undid a later update

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A put was lost without its row, and a client updated the previous version. `restore replica` returned the put, and the update was gone.
- **Cause:** Such a loss has no successor, so the update stayed in the older generation, which the copy of the put beat.
- **Fix:** The restored replica waits until it is ready. If the put hides later updates, it logs an update of the put's generation with their fields instead of the copy.
- **Still open:** An update that the restored replica lacks at that moment, as one of a cut-off region, is concurrent with the put and loses to it. That replica also serves the put without the updates from its readiness until the merge, which takes about 250 ms. Waiting for all members would leave that replica with a different answer for the whole partition, and would still miss an update in transit. `test_recovered_put_keeps_update_of_absent_region` is expected to fail.
- **Cost:** A recovery starts only on a ready replica.
- **Test:** `test_recovered_put_keeps_later_update` in `tools/regressions/repair/test_loss_runbook.py`.
