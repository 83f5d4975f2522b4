# A slow response backdated a client's writes

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** After one response that a busy event loop handled late, an erase or delete succeeded and left a memory that had been acknowledged before it.
- **Cause:** Both clients took `Recall-Time` for the time at which they handled the response. Hedges, retries and callers' keys lack `Recall-First-Attempt`, so replicas accepted the lagging time.
- **Fix:** A sample with a round trip of over 20 ms only bounds the estimate, and a write fetches the time unless it has a recent faster one. Erases, deletes by filter, revocations, new keys and the adapters' writes always fetch it, because they cannot report `superseded`. MCP reports that flag as a warning. Keeping the greatest sample was rejected, because a lone sample still lags.
- **Second fix:** A fast sample still lagged by up to 20 ms, so a hedge could lose to a write of that period. A call without a sample of its own now raises its key to an upper bound of the time at its start. A write waits for its timestamp, which lengthens its round trip, so the bound is the least one of 5 s and only a read renews it.
- **Cost:** Those calls take one more round trip, as does every write of a client that is over 20 ms from its replicas. A client that only writes fetches the time every 5 s. A write whose key is ahead waits for that lead, and for up to one tick of 10 ms.
- **Test:** `test_slow_response_does_not_backdate_the_next_key` and `test_erase_delete_by_filter_and_new_key_fetch_the_time` in `clients/python/tests/test_dispatch.py`, and their counterparts in `crates/client/tests/client/keys.rs`.
