# Replication stopped after a firewall dropped idle connections

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A put had not reached the other region after 65 s, while every replica was ready and listed no unreached member.

**Cause.** Heartbeats use only the control connection. A stalled stream closed its link only if there was no other holder to try, and an acknowledged write has two.

**Fix.** From wire version 4 on, an idle connection carries an empty message every second, and a link is closed after 10 s without a byte on either connection.
Counting stalls for each link was rejected, because it would miss the repair responses that also use the bulk connection.

**Cost.** One small message a second on each idle connection. A link to an older release has no such check.

**Test.** `test_replication_resumes_after_idle_connections_are_dropped` in `tools/regressions/membership/test_peer_links.py`.
