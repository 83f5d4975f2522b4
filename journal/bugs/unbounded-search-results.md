# The results of a search had no limit in bytes

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** 1,000 hits with 4 MiB of imported metadata each would take over 4 GB, and as much again for their JSON.

**Cause.** An oversized request counts as one of two, whatever its size. Pages and frames bound all other requests, but a search has only `k`.

**Fix.** A search is stopped before it reads more than half of the RAM beyond the budget, and is refused with `invalid_request`. Returning fewer hits was rejected, because it would break S1.

**Cost.** A search that only one at a time would have fitted is refused too, and replicas with different RAM can differ in that.

**Test.** `test_search_whose_results_exceed_the_memory_limit_is_refused` in `tools/regressions/resources/test_memory_limit.py`.
