# A stale replica returned to service before it had caught up

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** Some seconds after its full disk was freed, a replica with a lag of 600 returned an erased memory to a revoked key.

**Cause.** The recovery ended after as much time as the replica had been blocked, whether or not it held its target.

**Fix.** It ends when the target is met, or when no connected peer has offered the remainder for 10 s. Without any deadline, a region that is cut off during its recovery would take no writes.

**Cost.** A stall of 3 s during a long replay keeps the replica out of service for the remainder of that replay.

**Test.** The simulator's `a_stale_replica_serves_only_once_it_has_caught_up_or_is_cut_off`.
