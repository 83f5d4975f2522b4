# `compact --wait` waited for a removed replica that was cut off

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** If the URL of such a replica was selected, no member compacted until `--wait-timeout`.

**Cause.** The command asked one replica for the removed names, which could be the one that had not learned of its removal.

**Fix.** It asks all replicas, and skips every name that any of them lists. A removal is final, so one answer suffices.

**Cost.** `compact --wait` sends one request to every replica instead of one in all, and an unresponsive replica delays its start by the request timeout.

**Test.** `test_a_removed_replica_that_is_cut_off_delays_no_erasure` in `tools/regressions/erasure/test_erasure_confirmation.py`.
