# Writes that had already lost queued for the lock of a hot memory

**Found by** an independent tester, a model, on real processes.

**How it showed.** Twelve clients on six replicas, with a round trip of 60 ms between three regions, incremented one counter 1.6 to 2.1 times a second. A successful write took 480 to 600 ms.

**Cause.** A waiting write gave up only if a member named a later version that its replica *lacked*. The winner's entry usually arrived before that answer. So each loser waited for its turn, and learned of its 412 only in the commit, while the next winner waited behind all of them.

**Fix.** A write plans again, and so leaves the queue, as soon as a member names a later version that it has not planned with.

**Gain.** 6.3 to 7.9 increments a second, at 114 to 142 ms. The limit is one in a round trip, or 16.

**Test.** The gain is one of time alone, so no test asserts it. The races in `tools/regressions/writes/test_conditional_writes.py` cover the changed path.
