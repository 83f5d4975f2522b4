# The Python package broke smaller contracts

- **Found by:** Independent reviewers and testers, which are models.
- **Symptom:** A proxy's 413 ended as unknown. mem0's configuration error printed an API key, and `asdict` of a record raised. LangChain's `verbose`, `fetch_k`, `k=0`, `filter=None` and an empty id raised. LangGraph refused an all-zero embedding, and ignored `dims`.
- **Cause:** The package assumed less of HTTP and of the frameworks' interfaces than they specify.
- **Fix:** Each case works, or gets an error that names its cause and no secret.
- **Cost:** A wrong `dims` now raises.
- **Test:** `test_size_error_of_a_proxy_is_a_final_refusal` in `clients/python/tests/test_transport.py`, and the last five tests of `clients/python/tests/test_adapter_faults.py`.
