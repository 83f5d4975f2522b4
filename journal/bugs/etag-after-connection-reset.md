# A connection reset gave one ETag two winners

**Found by** an independent tester, a model, on real processes.

**How it showed.** Twelve clients in three regions incremented one counter. In two of six runs of a 20 ms reset of some links, two replicas acknowledged the same ETag, and 98 increments ended at 96.

**Cause.** A write asked the members that had a link at that instant. A silent member counted for 2 s, but one whose connection was reset did not count at all, although it was linked again 300 ms later. Every write that was waiting for its answer went ahead at once.

**Fix.** A ready member counts for 2 s from its last message, however its link ends. A split already had that rule.

**Cost.** When a member crashes, writes with an ETag wait until it is linked again, or for at most 2 s. Other writes are unaffected. A refused connection could end that wait early, but only the dialing side sees one, and a proxy hides it.

**Test.** `test_each_etag_has_one_winner_after_a_connection_reset` in `tools/regressions/writes/test_conditional_writes.py`. Before the fix, both writes of a pair succeeded.
