# A LangGraph put resets a `created_at` that its session has read

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** After a failover to a replica that lacks another session's item, a put of that item has a new `created_at`.
- **Cause:** The put copies the date from a list, which waits only for the session's own writes.
- **Open:** No fix was built. A list that waits for the session's reads would make a cut-off region refuse puts.
- **Test:** `test_langgraph_put_keeps_created_at_that_its_session_read` in `tools/regressions/test_connector_reads.py`, which is expected to fail.
