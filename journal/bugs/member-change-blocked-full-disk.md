# Adding a member blocked deletes on a full replica

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A replica with a full disk stopped replicating at the addition of a member. With two replicas, deletes and revocations then got `no_peer`.

**Cause.** Local writes and entries from peers had separate lists of what may use the reserve, and only the first had member changes.

**Fix.** One function decides for both, and also admits loss records and their acceptances.

**Cost.** Member changes, loss records and acceptances from peers can use the last bytes of the reserve.

**Test.** `test_delete_succeeds_on_full_peer_after_addition` in `tools/regressions/membership/test_member_changes.py`.
