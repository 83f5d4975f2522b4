# A LangGraph search deleted vectors during an import

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A vector that was imported before its item was gone after a search.
- **Cause:** An absent primary memory counted as a replaced one.
- **Fix:** A further vector names its primary, and is an orphan only if a trace shows that this id was written.
- **Cost:** The collection traces each candidate's primary. Vectors of earlier releases name none, so import those in the order of their export.
- **Test:** `test_langgraph_search_keeps_vector_that_is_imported_first` in `tools/regressions/test_adapter_data.py`.
