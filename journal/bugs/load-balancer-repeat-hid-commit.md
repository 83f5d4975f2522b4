# A load balancer's repeat made a committed write look refused

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** Behind nginx with two upstream replicas, the first committed a put or delete and crashed. The client reported that nothing was written, and the write replicated after the restart.

**Cause.** HTTP lets a proxy repeat a PUT or DELETE. The clients took the second replica's refusal for that of the whole attempt.

**Fix.** Both clients send an unconditional put or a delete as a batch of one, which is a POST. A replica computes the same fingerprint for it, so earlier keys stay valid.
An update in a batch cannot request the built-in embedding, so a conditional put uses the new route `POST A/memories/{id}/put`, which the router maps to the `PUT`. After the 404 of an older replica, the clients send the `PUT`.

**Cost.** A delete now has a body. A conditional put to a replica of 0.3.0 takes two requests, and a proxy can still repeat the second.

**Test.** `tools/regressions/writes/test_load_balancer_retry.py`, and `update_is_a_put_only_for_a_replica_without_the_post_route` in `crates/client/tests/client/failover.rs`.

**What no replica can fix.** A plain `PUT` or `DELETE` that nginx repeats has the same bytes as a first request, and its first replica is down. So the second replica could only be right by answering `unknown` to every refused `PUT` and `DELETE`, including each 412.
Its refusal is true of its own attempt, which is what W2 promises.
