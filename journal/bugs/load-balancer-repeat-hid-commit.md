# A load balancer's repeat made a committed write look refused

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** Behind nginx with two upstream replicas, the first committed a put or delete and crashed. The client reported that nothing was written, and the write replicated after the restart.

**Cause.** HTTP lets a proxy repeat a PUT or DELETE. The clients took the second replica's refusal for that of the whole attempt.

**Fix.** Both clients send an unconditional put or a delete as a batch of one, which is a POST. A replica computes the same fingerprint for it, so earlier keys stay valid.

**Cost.** Metrics and logs count these writes as `batch`, which the latency alert does not cover. A delete now has a body.

**Test.** `tools/regressions/test_load_balancer_retry.py`, whose conditional put is expected to fail.

**Still open.** A conditional put is still a PUT, because an update in a batch cannot request the built-in embedding. A fix needs a new field or route, which replicas of 0.3.0 would refuse. None was built.
