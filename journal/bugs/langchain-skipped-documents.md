# A LangChain search silently skipped documents

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** `get_by_ids` returned a document that was imported without `embedding`, but no search did, and none raised.
- **Cause:** The store ignored `skipped_count`.
- **Fix:** If that count is positive, the store searches the built-in embeddings with the same filter, and raises if it finds a match.
- **Cost:** A second search in such an assistant. One such document fails all searches that match it, until it is added again or deleted.
- **Second fix:** A second tester found that this fix raises a false `embedding_mismatch` if the last such document is deleted between the two searches. That refusal now counts as an empty result.
- **Test:** `test_langchain_search_refuses_to_skip_a_match` in `tools/regressions/adapters/test_connector_reads.py`. The test after it covers the false error.
