# Adapters dropped a key, or refused valid texts

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** LangGraph kept one of the keys `1` and `"1"`. LangChain raised for 200 texts whose JSON escapes exceeded 32 MiB.
- **Cause:** JSON converts keys to strings, and batches were limited only by their count.
- **Fix:** Colliding keys raise `ValueError`, and a batch also ends at 32 MiB. Dates and integer keys still come back as strings.
- **Cost:** Each operation is encoded twice.
- **Test:** The first two tests of `tools/regressions/test_adapter_data.py`.
