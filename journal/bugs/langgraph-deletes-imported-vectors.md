# A LangGraph search deleted vectors during an import

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A vector that was imported before its item was gone after a search. Another tester then showed the same for `import --overwrite` of a deleted or replaced item.
- **Cause:** An absent primary memory counted as a replaced one.
- **Fix:** A further vector names its primary, and is an orphan only if a trace shows that this id was written no earlier than the vector.
- **Cost:** The collection traces each candidate version's primary and one of its vectors for each origin. Imported vectors whose item is skipped stay until its next write. Vectors of earlier releases name none, so import those in the order of their export.
- **Test:** `test_langgraph_search_keeps_vector_that_is_imported_first` in `tools/regressions/adapters/test_adapter_data.py`, and `test_langgraph_search_keeps_vector_that_is_overwritten_first` in `test_connector_reads.py` beside it.
