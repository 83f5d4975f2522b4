# A cancelled adapter or MCP write undid a later delete

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A write was cancelled while replicas refused writes. After the recovery and an acknowledged delete, the memory was live again. Pipelined MCP calls also did not see earlier ones.
- **Cause:** The adapters' threads and the MCP server's tasks ignored the cancellation, and each retry after a refusal has a new timestamp.
- **Fix:** A cancelled coroutine sets an event that the blocking transport checks before each attempt. The MCP server runs calls in order, and drops a cancelled one. A Rust session's key now follows its previous key, as in Python.
- **Failed attempt:** The first fix overrode LangChain's `aadd_texts`, which bypassed a subclass's `add_documents`. It also let the MCP server exit with queued calls after the end of its input. A second tester, also a model, found both. The next attempt stored wrapped methods on the instance, and a third tester showed that a copy of the store then wrote through the original. A descriptor now wraps them at each access.
- **Cost:** MCP calls no longer overlap. `register_provider` wraps five methods of mem0's `AsyncMemory`.
- **Test:** `test_cancelled_call_sends_no_further_attempt` in `clients/python/tests/test_adapter_faults.py`, and `tools/regressions/adapters/test_mcp_calls.py`.
