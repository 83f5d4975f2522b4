# The clients reported `invalid_token` once for each shard

- **Found by:** An independent tester, which is a model, before release 0.5.0.
- **Symptom:** With a token whose signatures are all invalid, as after a new token key, a session with direct routing failed again on further shards. The manual promises one error.
- **Cause:** Both clients discarded only the parts that the refused request had sent, which are its shard's and the latest.
- **Fix:** They discard all parts that the session had at the start of the call, as with one shard.
- **Tests:** `an_invalid_token_is_reported_once_for_all_shards` in `crates/cli/tests/cluster/direct_routing.rs`, and its equivalent in `clients/python/tests/test_shards.py`.
