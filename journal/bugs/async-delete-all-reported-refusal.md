# `AsyncMemory.delete_all` reported a refusal after its deletes

- **Found by:** An independent tester, which is a model, on real processes of the unreleased 0.4.0.
- **Symptom:** The replica was killed after some deletes. The call raised `UnavailableError`, which means that nothing was written.
- **Cause:** The count of acknowledged writes was an integer in a context variable, and `AsyncMemory` runs each delete in a thread with a copy of the context. mem0 also drops the error of a delete whose outcome is unknown.
- **Fix:** The counts are a mutable object, and include unknown outcomes.
- **Cost:** None.
- **Test:** `test_async_delete_all_reports_no_refusal_after_a_delete` in `clients/python/tests/test_adapter_faults.py`.
