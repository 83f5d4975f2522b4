# mem0 hid the report of a lost write

- **Found by:** An independent tester, which is a model, on real processes of the unreleased 0.4.0.
- **Symptom:** Both copies of a session's write were lost during an `add`. The add succeeded, and the next get of that write returned nothing, without an error.
- **Cause:** A session gets `SessionWriteLostError` once. mem0 catches the errors of an insert, of its entities, and of the deletes of an asynchronous `delete_all`.
- **Fix:** The session records the error for the enclosing call, and a wrapper of mem0's methods raises it at the end.
- **Cost:** Such a call raises although it may have done all of its work. `register_provider` also wraps `search`.
- **Test:** `test_mem0_passes_on_the_only_report_of_a_lost_write` in `clients/python/tests/test_adapter_faults.py`.
