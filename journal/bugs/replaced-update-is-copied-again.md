# A replaced update was copied again after a loss

- **Found by:** The simulator, with seed 30,013,516.
- **Symptom:** A replica that had compacted an update stored it again under a derived origin, although another update had replaced its fields.
- **Cause:** `is_obsolete` compared only headers, so `RemovedVersions::fetch_versions` took a peer's concurrent update for current. This came with 2e7da98.
- **Fix:** `is_obsolete` also compares the revisions of the fields, as compaction does. That covers the copies from a backup or a quarantined file too.
- **Not checked:** The R1 checker still rejects the origin of a necessary copy, so only tests with real processes cover those.
- **Cost:** The concurrent updates of the memory are read before each copy.
- **Test:** `a_replaced_update_is_not_copied_after_a_loss` in `tools/simulator/tests/simulator/losses.rs`.
