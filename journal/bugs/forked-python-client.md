# A forked Python client returned another process's response, or hung

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** Two workers that kept their parent's event loop got each other's memories. A child of a process with busy threads could wait forever.
- **Cause:** `AsyncTransport` keyed its connections only by the event loop. The locks of the token and of mem0's layout were inherited while another thread held them.
- **Fix:** Connections and locks are keyed by the process id.
- **Cost:** Each use of a lock reads the process id.
- **Test:** The two tests of forks in `clients/python/tests/test_transport.py`.
