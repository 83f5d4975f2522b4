# A revocation waits behind a write that its peer has no RAM for

- **Found by:** An independent tester, which is a model, in a test of the limit on the RAM of stored ids.
- **Symptom:** One replica of a pair exhausted its RAM while a write of its peer was in flight. Revocations then got `no_peer` or `catching_up`. Before that limit, the kernel killed the replica, with the same refusal.
- **Cause:** `take_foreign_spans` passes an exempt span only at the front of its queue.
- **Fix:** None yet. The spans before a revocation could pass too.
- **Test:** `tools/regressions/test_revocation_with_exhausted_ram.py`, which is expected to fail.
