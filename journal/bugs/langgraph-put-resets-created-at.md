# A LangGraph put resets a `created_at` that its session has read

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** After a failover to a replica that lacks another session's item, a put of that item has a new `created_at`.
- **Cause:** The put copies the date from a list, which waits only for the session's own writes.
- **Fix:** The list uses the reader that waits for the session's reads too, as an update does.
- **Cost:** After a failover into a cut-off region, a session that has read unreplicated entries gets `behind_token` for its puts. It already did after unreplicated writes, and a new session is not affected.
- **Test:** `test_langgraph_put_keeps_created_at_that_its_session_read` in `tools/regressions/adapters/test_connector_reads.py`.
