# The Python client exceeded its timeout

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** With one URL and `timeout=1`, a slowly arriving response took 10 s.
- **Cause:** The attempt ran on the caller's thread, and a socket's timeout restarts with each byte.
- **Fix:** Every attempt runs on a thread of the pool.
- **Cost:** A client with one URL pays a thread handover for each attempt, as the others did.
- **Test:** `test_timeout_ends_a_call_whose_response_arrives_slowly` in `clients/python/tests/test_transport.py`.
