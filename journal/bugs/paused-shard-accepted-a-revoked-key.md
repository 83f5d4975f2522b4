# A shard that was paused during a revocation accepted the key after it resumed

- **Found by:** A measurement of [gossip](../shard-gossip.md#faults) that paused 99 of 100 shards during a revocation. Four of 200 replicas then accepted the key for a few seconds.
- **Cause:** Before its readiness, a replica copied the keys of one ready replica of any shard. That one could have missed the revocation too, because it was cut off from the revoking shard or had given up its own search after 2 s.
- **Fix:** The replica then also asks every other shard, until one member that has caught up with that shard has answered. Only the revoking shard's log is certain to have the revocation.
  An exchange that a further pause interrupts starts again. Pushing until every shard confirms was not built, because it would only shorten the time.
- **Result:** In the same measurement, none of the 200 replicas accepted the key, and all refused it 5 s after they had resumed, on one loaded machine.
- **Cost:** One connection and call to each shard at a start. A shard whose members are all silent delays the readiness by 2 s, plus 0.4 s for each further member, and then counts as cut off.
- **Test:** `a_paused_shard_learns_of_a_revocation_that_the_nearest_ready_shard_has_missed` in `crates/cli/tests/cluster/shard_gossip.rs`. Its first version passed without the fix, because the push had waited in a socket of the paused process.
