# A LangGraph search omitted an item that gained its first vector

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** An item that existed throughout a search was missing from its result.
- **Cause:** The search ranked the items with vectors and then listed those without. A put between the two requests moved the item from the second set to the first.
- **Fix:** The list no longer excludes items with vectors. If it has one that was not ranked, the search ranks once more. Every listed item that is still unranked follows without a score.
- **Cost:** A search with fewer scored items than `offset + limit` reads those items twice, and repeats its ranking after such a write.
- **Test:** `test_langgraph_search_keeps_item_whose_vectors_change` in `tools/regressions/adapters/test_connector_reads.py`.
