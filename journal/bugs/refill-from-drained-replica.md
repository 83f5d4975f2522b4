# A new disk copied erased text from a drained replica

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** After a drain and a confirmed erasure, a member started on an empty disk. The drained replica was still running, and the erased text returned to the member's files.

**Cause.** An empty disk holds no removal, and links to any listed replica, or to any that has entries.

**Fix.** A greeting says whether its sender is removed. A filling replica refuses such a peer until it has copied all other members, one of which normally supplies the removal.
There must be such a member: a second tester broke the first version with a list that named only the drained replica.
Refusing it always was rejected, because after an unconfirmed drain only that peer holds the removal, and readiness can need all members.

**Cost.** None. A replica that has not learned of its removal, or runs 0.3.0, cannot be recognized, so the runbook still says to stop it.

**Test.** `test_new_disk_copies_no_erased_text_from_drained_replica` and `test_new_disk_that_lists_only_drained_replica_copies_no_erased_text`.
