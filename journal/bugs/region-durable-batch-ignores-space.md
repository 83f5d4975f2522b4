# A batch with region durability ignored the other region's space

- **Found by:** An independent tester, which is a model, in one run on real processes.
- **Symptom:** The other region had 2 MiB free, and a batch of 2.5 MB asked for region durability. It and later deletes with that durability got 504.
- **Cause:** `compute_content_window` always used `Durability::Replica`.
- **Fix:** A write with region durability has its own window, from the peers of other regions. All of the replica's waiting writes count against it.
  A write with the default durability is still admitted if only a peer of its own region has space, as W4 requires. It can then fill the other region, which is an [open bug](default-batch-blocks-region-deletes.md).
- **Cost:** Such a batch needs its size times the number of members in free space on a peer of another region.
- **Test:** `test_batch_with_region_durability_needs_space_in_another_region` in `tools/regressions/resources/test_disk_exhaustion.py`.
