# mem0's blocking search hides a lost write

- **Found by:** An independent tester, which is a model, in a test of the fix for the errors that mem0 catches.
- **Symptom:** The entity search received the session's only `SessionWriteLostError`, and the call succeeded.
- **Cause:** mem0 runs that search in a thread pool, whose threads lack the context of the call, so `record_lost_write` records nothing.
- **Fix:** `register_provider` wraps the method that starts the pool, and runs each search in a copy of the call's context.
- **Cost:** The wrapper depends on a private method of mem0, and is left out if that is absent.
- **Test:** `tools/regressions/adapters/test_mem0_entity_search_loss.py`.
