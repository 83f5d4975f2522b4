# The key lookup of a rate-limited write bypassed disk admission

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** None was observed. A tenant above its rate limit could queue any number of disk reads and thread jobs.

**Cause.** The lookup ran as a keyed write, which passes both limits so that a repeat gets its receipt. Only the rate limit bounds such writes.

**Fix.** After `rate_limited`, the lookup runs as a write without a key. If a pool refuses it, the outcome is `unknown`, which T1 allows.

**Cost.** Under an overload, a rate-limited write can get `unknown` although nothing was stored.

**Test.** `test_a_rate_limit_refuses_only_a_write_without_a_stored_attempt` covers the answers. No test saturates the disk, because that depends on its latency.
