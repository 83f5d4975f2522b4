# A batch with the default durability blocks deletes with region durability (open)

- **Found by:** A tester of the [fix for batches with region durability](region-durable-batch-ignores-space.md), which is a model. The bug is older than that fix.
- **Symptom:** The other region has 2 MiB free, and a batch of 2.5 MB with the default durability is acknowledged. Each later delete with `Recall-Durability: region` on that replica gets 504, although W5 says that deletes work on a full disk.
- **Cause:** `refuse_beyond_window` admits the batch for a peer of its own region, as W4 requires. The other region applies that origin's entries in order, and has no space for the batch.
- **Repair to try:** Let a full replica of another region store a removal ahead of its origin's waiting entries, in the reserve, and confirm it from there. That needs a new message and a new file, and was not built. Refusing the batch would break W4. Refusing the delete with `disk_full` would give it a known outcome, but would not make it work.
- **Test:** `test_default_batch_blocks_no_delete_with_region_durability` in `tools/regressions/resources/test_disk_exhaustion.py`, which is expected to fail.
