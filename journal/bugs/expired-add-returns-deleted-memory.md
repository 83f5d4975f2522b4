# An expired add returned its deleted memory

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** An add with an opaque key was repeated after a delete, the retention and a compaction. Its text was searchable again under a new id.

**Cause.** The replica took the request for a new write, although the tombstone of its first id showed that the key had been used.

**Fix.** The request is refused with `idempotency_conflict`. A replay would acknowledge an invisible memory to a caller that reuses the key on purpose.

**Open.** A put, update, delete or erase with an opaque key and no `Recall-Key-Time` takes effect again on a replica that lacks its first attempt, and a delete by filter selects its matches again there. A cut-off region cannot tell these from first attempts, so it must execute them (W4), and it may purge what they replaced (E2). No later step can then restore that content.

**Cost.** Adding a removed memory again needs a new key.

**Tests.** `test_expired_add_of_a_deleted_memory_is_refused` in `tools/regressions/writes/test_late_writes.py`. Both checkers now require one id for all attempts of an add.
