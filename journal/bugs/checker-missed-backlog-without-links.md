# The R5 checker missed the backlog of a replica without links

- **Found by:** The simulator, with seed 720,140 at e4b813f. The product's rule and the checker's are both those of release 0.4.0.
- **Symptom:** R5 fails, because a replica served 4.3 s after it had applied its last entry.
- **Cause:** The checker is wrong. The replica's flushes failed at a backlog of 0.9, which it announces as zero while two peers are ready. After 2.6 s it lost all links for 0.1 s.
  It was then the last ready replica of its region, whose backlog excuses it (W5), so its 3 s started again. The checker knew only the backlog in the last heartbeat. A trace of both timers confirmed this.
- **Fix:** For a replica without links, the checker takes the backlog from its status. The threshold and the limit of 50 s are unchanged.
- **Test:** With only this change, the seed passes at e4b813f. `a_replica_with_a_broken_index_stops_serving_three_seconds_after_it_has_links_again` in the simulator's `staleness.rs` covers the restart of the timer. It passes with the old checker too, because a heartbeat on a new link usually announces the backlog in time.
