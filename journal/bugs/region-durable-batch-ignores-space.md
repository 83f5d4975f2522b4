# A batch with region durability ignores the other region's space

- **Found by:** An independent tester, which is a model, in one run on real processes.
- **Symptom:** The other region had 2 MiB free, and a batch of 2.5 MB asked for region durability. It and later deletes with that durability got 504.
- **Cause:** `compute_content_window` always uses `Durability::Replica`.
- **Fix:** None yet. It should use the durability of the write.
- **Test:** None yet.
