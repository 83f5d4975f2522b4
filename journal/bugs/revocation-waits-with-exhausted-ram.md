# A revocation waited behind a write that its peer had no RAM for

- **Found by:** An independent tester, which is a model, in a test of the limit on the RAM of stored ids.
- **Symptom:** One replica of a pair exhausted its RAM while a write of its peer was in flight. Revocations then got `no_peer` or `catching_up`. Before that limit, the kernel killed the replica, with the same refusal.
- **Cause:** `take_foreign_spans` passes an exempt span only at the front of its queue. The waiting write also made the replica stale (R5), so it was no second copy.
- **Fix:** The replica keeps applying entries while its reported backlog stops all writes: it has at most one ready peer, that peer reaches no other member than it does, and it lacks at most 20,000 entries.
  A stale replica does not resume that way. Otherwise two exhausted replicas could alternate between staleness and service, and take a backlog in each cycle.
- **Cost:** Up to 20,000 further ids, or about 600 KB, beyond that level. New API keys pass too.
- **Test:** `tools/regressions/security/test_revocation_with_exhausted_ram.py`.
