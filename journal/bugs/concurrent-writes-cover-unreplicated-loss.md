# Concurrent writes make a token cover an entry that was never replicated

- **Found by:** The simulator, with seed 941,318 at 823f425. The token's ranges are unchanged since release 0.4.0.
- **Symptom:** S3 fails, because a session gets `session_write_lost` for another session's unacknowledged write. No write of the session is lost, and it gets the error once.
- **Cause:** The only copy of entry 119 was corrupted in a partition. The later writes of its origin waited for the declaration of that loss, and were then acknowledged together.
  A token has four ranges for each origin, and a merge of more joins the oldest two. That gave the range 1 to 137. The limits of the guarantees allow such a report only for a replicated entry.
- **Rejected, on paper:** Joining only on a replica, which knows the losses. A client omits the tokens that a joined range covers, so its header would grow with its concurrency.
  Joining the newest two ranges would pass this seed, but not one with four concurrent writes before the loss. A Rust client of 0.4.0 would then also omit tokens that the replica's join no longer covers, and could miss a real loss.
- **Fix:** When it acknowledges a write, a replica that knows of a loss extends that write's range down to the session's previous range or to the last loss, whichever is later. Concurrent writes then have overlapping ranges, whose merge needs no forced join. The checker is unchanged.
- **Failed first:** Extending the ranges only when the write is stamped. That step leaves the new range apart, because an entry before it can still be lost.
- **What remains:** A forced join can still span a loss if four losses separate a session's writes on one origin, or if the concurrent writes are its first ones on that origin. Neither has a test.
- **Test:** `concurrent_writes_after_an_unreplicated_loss_do_not_make_it_a_loss_of_their_session` in the simulator's `losses.rs`.
