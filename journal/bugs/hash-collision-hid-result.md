# A hash collision hid a search result

**Found by** an independent reviewer, which is a model, by reading release 0.3.0.

**Symptom.** Of two constructed embeddings, a search with `k` 1 returned the worse.

**Cause.** Embeddings with an equal bound and an equal XXH3 hash counted as identical, so only one was scored. That hash is unkeyed, and collisions are easy to construct.

**Fix.** The special case is removed. A keyed hash would have left the records of existing index files open to it.

**Cost.** A search reads every copy of an embedding that ties with its last hit, as it did for nearly equal ones: 3,000 entries instead of 10 in `queries_read_few_entries_beyond_their_results`.

**Test.** `tools/regressions/search/test_search_duplicates.py`.
