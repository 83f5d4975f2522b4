# A LangGraph item with many vectors could not be replaced

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** Replacing 501 vectors with 502 was refused.
- **Cause:** One batch held the new vectors and the deletes of all old ones.
- **Fix:** Deletes that exceed the batch limit follow in further batches.
- **Cost:** A failure in between leaves vectors for `collect_garbage`.
- **Test:** `test_item_with_many_vectors_is_replaced` in `clients/python/tests/test_adapter_faults.py`.
