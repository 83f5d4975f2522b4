# Two disk replacements in turn lost acknowledged writes

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A wiped replica became ready with a lag of 0 while the only other holder of two writes was cut off. The runbook then allowed wiping that holder, or removing it with mode `unreachable`.

**Cause.** A refill counted as finished at readiness, which needs only one ready peer, and `lag` counts only connected peers.

**Fix.** The file `log/refilling` stays until the replica has caught up with all members. Meanwhile its lag is at least 1, and mode `unreachable` is refused.
Waiting for all members before readiness was rejected, because a cut-off pair with one new disk must take writes.
A new member has lost nothing, and must be able to replace a dead one. So each replica that was ready at its addition tells it which members have been absent since.

**Cost.** A replacement is unfinished while a member is down. If that member is dead too, two disks are lost, and its removal needs mode `force`.
So does the removal of a dead member if all other members restart between the addition of its replacement and the end of that catch-up, or if it stops between the two.
That refusal is necessary. A member that was heard after the addition may since have been cut off together with an earlier disk of the replacement, and the two may have acknowledged writes. No message or file of the others differs in that case.

**Test.** `test_refill_waits_for_the_holder_of_the_last_copy` in `tools/regressions/membership/test_readiness.py`, and `an_old_member_that_stops_after_the_addition_of_its_replacement_must_return_or_be_forced` in the simulator.
