# The simulator's model keeps a patch that a recovered put has replaced

- **Found by:** The simulator, with seed 32,005,626.
- **Symptom:** C4 fails, because a trace or a read lacks a metadata key that the model expects.
- **Cause:** The checker is wrong. A put was declared lost, and the repair restored the previous version, which had a patched key. The put was then shipped from memory, and recovered by an update in the repair's generation.
  The product gives that update's fields the revision of the put, so it serves exactly the put's text and metadata. In the model, `Record::restore_with` keeps the rank zero of a put's fields, so the older patch wins.
- **Fix:** If a recovered entry descends from a later put than the restored version, the model ranks its unwritten fields at that put's timestamp. A later update of the restored version still wins. The model still has one expected state.
- **Test:** `a_recovered_put_replaces_a_patch_of_the_restored_version` in the simulator's `losses.rs`. It first asserts that every replica serves the put's values.
