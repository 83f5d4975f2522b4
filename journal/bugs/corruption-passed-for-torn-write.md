# After a power loss, acknowledged entries were dropped as a torn write

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After a power loss and the replacement of the other disk, one zeroed sector dropped 17 of 20 acknowledged puts. No loss was listed, and the audit passed.

**Cause.** `log/synced` was never synced, so nothing showed that the corrupt entry had been acknowledged.

**Fix.** Each commit syncs that record after the log. Two files alternate, so a power loss that tears one leaves the record of the previous commit, which is the last acknowledged one.

**Cost.** A second sync for each commit. It was not measured.

**Test.** `test_corruption_after_power_loss_is_reported` in `tools/regressions/repair/test_last_copy.py`.
