# A conditional put did not fail over to a replica of 0.3.0

- **Found by:** An independent tester, which is a model, on a mixed cluster of 0.3.0 and the unreleased 0.4.0.
- **Symptom:** After an attempt on a stalled replica, the put ended as unknown with "matches no route", although healthy replicas could serve it.
- **Cause:** The clients replaced `POST .../put` by `PUT` only after the whole call was refused, which it never is while an attempt is in doubt.
- **Fix:** Both clients send the `PUT` at once to the replica that has answered 404, under the usual rules for the key. Other replicas still get the `POST`.
- **Cost:** Each replica of 0.3.0 that a call tries gets two requests.
- **Test:** `tools/regressions/test_conditional_put_failover.py`, and `update_in_doubt_fails_over_to_a_replica_without_the_post_route` in `crates/client/tests/client/failover.rs`.
