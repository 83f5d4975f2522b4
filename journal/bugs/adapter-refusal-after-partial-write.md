# Adapters reported a refusal or a success after a partial write

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A call raised `RefusedError`, which means that nothing was written, after some of its requests had succeeded. mem0's `add` succeeded with only some of its memories.
- **Cause:** The adapters passed on the error of their last request, and mem0 catches the errors of inserts.
- **Fix:** Both cases raise `PartialWriteError`. A mem0 delete succeeds if only its locator remains. LangChain's `delete` returns `False` if it cannot cover a replica.
- **Cost:** Callers must handle a new exception. `register_provider` wraps mem0's `add`.
- **Test:** `test_refusal_after_a_successful_batch_is_a_partial_write` and the two tests after it in `clients/python/tests/test_adapter_faults.py`.
