# Flow control cut off a 429

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** With a receive window of 0, a refused HTTP/2 request got its status and then a reset.

**Cause.** The task of a stream without a permit was polled once and dropped.

**Fix.** A task that is still pending is spawned. At most 512 such refusals wait, and further streams get `REFUSED_STREAM`.

**Cost.** None.

**Test.** `test_http2_refusal_waits_for_flow_control` in `tools/regressions/security/test_protocol_limits.py`.
