# A burst of concurrent calls disabled a Python session

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** After 700 concurrent adds, every call got 431.
- **Cause:** The token had one part for each call, and only a successful response merged them.
- **Fix:** If the parts exceed 16 KiB, the client first has a replica merge them in groups of that size.
- **Cost:** Such a call makes further reads, which wait for the session's writes.
- **Test:** `test_token_that_exceeds_the_header_limit_is_merged` in `clients/python/tests/test_client.py`.
