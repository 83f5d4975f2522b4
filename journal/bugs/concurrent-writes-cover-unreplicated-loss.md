# Concurrent writes make a token cover an entry that was never replicated

- **Found by:** The simulator, with seed 941,318 at 823f425. The token's ranges are unchanged since release 0.4.0.
- **Symptom:** S3 fails, because a session gets `session_write_lost` for another session's unacknowledged write. No write of the session is lost, and it gets the error once.
- **Cause:** The only copy of entry 119 was corrupted in a partition. The later writes of its origin waited for the declaration of that loss, and were then acknowledged together.
  A token has four ranges for each origin, and a merge of more joins the oldest two. That gave the range 1 to 137. The limits of the guarantees allow such a report only for a replicated entry.
- **Rejected, on paper:** Joining only on a replica, which knows the losses. A client omits the tokens that a joined range covers, so its header would grow with its concurrency.
  Joining the newest two ranges would pass this seed, but not one with four concurrent writes before the loss. A Rust client of 0.4.0 would then also omit tokens that the replica's join no longer covers, and could miss a real loss.
- **Open:** No fix was built, and the checker is unchanged. The [argument about bounded tokens](inexact-session-loss-reports.md) applies to concurrent writes too.
- **Test:** `concurrent_writes_after_an_unreplicated_loss_do_not_make_it_a_loss_of_their_session` in the simulator's `losses.rs`, which is expected to fail.
