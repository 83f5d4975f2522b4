# A mem0 update wrote other fields than its caller had set

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** Across a partition, an update to the value that its replica held lost to an earlier one. An update of metadata undid a concurrent text, or restored the old text's hash.
- **Cause:** mem0 passes the whole payload and a new vector, so the adapter inferred the fields from differences.
- **Fix:** `register_provider` wraps `update`, which tells the store the caller's keys. The hash is derived from the text on reading.
- **Cost:** An update of metadata no longer stores the vector of a new model.
- **Test:** The three tests that call `update_across_partition` in `tools/regressions/adapters/test_mem0_concurrency.py`.
