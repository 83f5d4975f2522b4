# mem0's blocking search hides a lost write

- **Found by:** An independent tester, which is a model, in a test of the fix for the errors that mem0 catches.
- **Symptom:** The entity search received the session's only `SessionWriteLostError`, and the call succeeded.
- **Cause:** mem0 runs that search in a thread pool, whose threads lack the context of the call, so `record_lost_write` records nothing.
- **Fix:** None yet.
- **Test:** `tools/regressions/test_mem0_entity_search_loss.py`, whose blocking case is expected to fail.
