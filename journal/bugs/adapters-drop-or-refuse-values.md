# Adapters dropped a key, or refused valid texts

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** LangGraph kept one of the keys `1` and `"1"`. LangChain raised for 200 texts whose JSON escapes exceeded 32 MiB.
- **Cause:** JSON converts keys to strings, and batches were limited only by their count.
- **Fix:** Colliding keys raise `ValueError`, and a batch also ends at 32 MiB. Dates, tuples and keys that are no strings came back in their JSON forms, so an item's metadata now records their positions. Its text stays plain JSON, which older clients read as before.
- **Cost:** Each operation is encoded twice. Those positions take up to one byte of metadata for each key and value.
- **Test:** The first three tests of `tools/regressions/adapters/test_adapter_data.py`.
