# An invalid token blocked an event loop

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** Ten gets with an unsigned token of 31 KB delayed `/healthz` for seconds, at 0.22 s of CPU each.

**Cause.** A token with an invalid signature was decoded whole, to see whether it precedes a restore. Rebuilding its write ranges is quadratic in its writes.

**Fix.** Only a restored cluster decodes such a token, and only as far as its date.

**Cost.** None.

**Test.** `test_long_invalid_token_is_refused_cheaply` in `tools/regressions/resources/test_request_cpu_time.py`.
