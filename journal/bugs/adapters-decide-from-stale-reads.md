# Adapters decided writes from stale reads

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** LangGraph's garbage collection deleted the vectors of current items. mem0's `update` and `delete` reported success and wrote nothing.
- **Cause:** Both assumed that a session's reads are monotonic, but a read waits only for the session's writes.
- **Fix:** The reads from which they decide a write send `Recall-Read-For-Update`. The lookup before a mem0 add does not, so that a cut-off region takes it.
- **Cost:** After a failover to a lagging replica, a mem0 get, update or delete and a garbage collection wait or raise `UnavailableError`.
- **Test:** `test_garbage_collection_keeps_vectors_whose_item_a_replica_lacks` and `test_mem0_decides_no_write_from_a_state_older_than_its_reads` in `clients/python/tests/test_partitions.py`.
