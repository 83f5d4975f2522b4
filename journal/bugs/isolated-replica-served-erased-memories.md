# A replica without any peer served erased memories indefinitely

- **Found by:** An independent tester, which is a model, on real processes of release 0.4.0.
- **Symptom:** One replica of three was cut off. The others erased an assistant and revoked a key, and the lone replica returned the erased memory to that key for as long as the fault lasted. It also passed `/readyz`, so a load balancer kept using it.
- **Cause:** The rule that a cut-off region serves what it has was applied to a replica that could take no write anyway.
- **Fix:** After 10 s without a connected peer, a replica refuses reads, updates and created keys with `no_peer` (`readiness/isolation.rs`). A start does not begin a new 10 s, or a crash loop would serve forever. When a peer returns, its entries become the target of the existing resumed catch-up, so the first reads after the heal do not return the erased memory either. A cluster of two is exempt, because its other member cannot acknowledge anything alone.
- **Rejected:** Calling `restart_catch_up`, which needs no new state. Two replicas of different regions that had both been alone would then link, with neither ready and no majority of a region, and take no writes (W4).
- **Wrong first choice:** The refusal first had the code `catching_up`. Tests that expect that code from a lone replica for another reason, such as a missing dependency, would then have passed without that reason. With `no_peer` they keep their meaning.
- **Cost:** The last running replica of a cluster serves nothing, and its backup needs `--allow-stale`. A replica that was alone stays out of service until it has replayed the backlog. Erased memories are still served for the first 12 s of the fault, and by any two replicas that are cut off together.
- **Test:** `test_isolated_replica_stops_serving_revoked_key` in `tools/regressions/membership/test_isolated_replica.py`, the simulator's `an_isolated_replica_refuses_reads_until_it_has_the_deletes_of_its_peers`, and its checker of W4 in every seed.
