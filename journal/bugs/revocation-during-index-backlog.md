# An index backlog blocked the revocation of the key that caused it

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** All 44 attempts to revoke the key got `index_backlog`.

**Cause.** Key entries were exempt from a peer's backlog, but not from the replica's own, nor from the limit on applying peers' entries.

**Fix.** Member changes and a key's first revocation pass both. A replica also refuses a key as soon as it receives the revocation, because earlier entries of that origin may have to wait.
Repeated revocations and deletes are not exempt, because they could fill the tails.
At first such a replica still listed the refused key as active, which the black-box check reported once on 12 replicas. It now refuses that list until the commit.

**Cost.** A revocation behind waiting entries is in force, but its outcome is `unknown` until a peer has committed them.

**Test.** `tools/regressions/security/test_revocation_during_backlog.py`, and the simulator's `a_member_change_passes_a_full_backlog`.
