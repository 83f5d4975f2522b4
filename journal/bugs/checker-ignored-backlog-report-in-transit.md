# The simulator required a write before a peer's heartbeat had arrived

- **Found by:** The simulator, with seed 601,936 on a001039.
- **Symptom:** W4 failed, because a write after the heal got `index_backlog`.
- **Cause:** The only peer's flush had ended its backlog 2 ms earlier, and its next heartbeat was not yet sent. No replica can know of that change sooner than a message arrives, so the product is right. The checker took the cluster for converged from the peer's own state. For full disks it already waited for the report.
- **Fix:** Convergence also requires that no replica's last report of a peer's backlog is outdated.
- **Cost:** None. A new scenario bounds the delay, so that the checker does not accept a slow report.
- **Test:** `the_backlog_of_a_peer_refuses_no_write_after_its_next_heartbeat` in the simulator's `backpressure.rs`. It passes on a001039 too.
