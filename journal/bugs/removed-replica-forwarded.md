# A removed replica kept serving the other shards

- **Found by:** An independent tester, which is a model, before release 0.5.0.
- **Symptom:** After its removal, a replica acknowledged the root key's writes for other shards, against M3. Its shard map no longer changes, and its clients had no reason to leave it.
- **Cause:** Only the replica that executes a request checked its readiness.
- **Fix:** A replica that is draining or removed refuses to forward. One that is only catching up still forwards the root key's requests, because the target decides them.
- **Test:** `test_removed_replica_forwards_nothing` in `tools/regressions/shards/test_shard_faults.py`.
