# A starting replica served before it had caught up

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A restarted region returned deleted memories, also to revoked keys: after one connection reset during its catch-up, and for 1 to 2 s after every start at a round trip of 400 ms.

**Cause.** The catch-up target was a field of the connection, and vanished with it. The contact timeout of 1 s also ran during handshakes.

**Fix.** The target belongs to the peer, and is awaited for 10 s after its link closes. The transport reports each attempt to connect, and readiness waits for those for up to 10 s.
Only progress renews the wait. A permanent target was rejected, because a region that is cut off during its catch-up must take writes.

**Cost.** A start takes up to 10 s if a member is silent instead of refusing connections.

**Test.** The first two tests of `tools/regressions/membership/test_readiness.py`, and the simulator's `readiness.rs`. Its R4 checker now covers closed links.
