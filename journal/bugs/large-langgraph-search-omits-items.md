# A large LangGraph search omitted items

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A search with a `limit` over 500 missed an item that was replaced meanwhile. mem0's lists had the same fault.
- **Cause:** In the order `newest`, an update moves a memory in front of the cursor.
- **Fix:** The adapters ask for one page. If that does not suffice, they list all matches by id and sort them.
- **Cost:** A result of over 10,000 memories or 32 MiB reads all matches.
- **Test:** `test_large_search_returns_an_item_that_is_replaced_meanwhile` in `clients/python/tests/test_adapter_faults.py`.
