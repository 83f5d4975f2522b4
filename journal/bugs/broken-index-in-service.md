# A stalled index served erased data, and stopped the writes of all regions

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After a partition of 3 s, a region with a full backlog returned an erased memory to a revoked key for over a minute. A replica whose flushes failed made all regions refuse all writes.

**Cause.** A region whose index was behind was exempt from staleness without a limit, and a broken index counted as a slow one. After any reconnection, even two entries counted as a backlog to postpone.

**Fix.** The small remainder of a backlog is applied like recent writes. The exemption ends when an origin has not advanced for 50 s.
A replica announces no backlog while its flushes fail, or once its full backlog has not fallen for 2 minutes, so it limits no peer and becomes stale. It still limits an only peer, which could otherwise revoke no key.
Deleting the exemption was rejected, because one short silence at a full backlog would then stop a region.

**Cost.** A region whose indexes are all broken stops serving.

**Test.** `tools/regressions/resources/test_stalled_index.py`, and the simulator's `backpressure.rs`. Its R5 checker now bounds the exemption.
