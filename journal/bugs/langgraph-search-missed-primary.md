# A LangGraph search omitted an item after a failover

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** The best match was missing, although every replica held a version of it.
- **Cause:** The list of the hits' primary memories reached a lagging replica. The search took the absent primary for a replaced one, and excluded its version.
- **Fix:** If a primary is absent, the search lists again. That list and all later searches wait for what the session has read.
- **Cost:** One more list for each round that meets a replaced version. Such a search is refused if only lagging replicas are reachable.
- **Test:** `test_langgraph_search_keeps_item_if_one_request_fails_over` in `tools/regressions/adapters/test_connector_reads.py`.
