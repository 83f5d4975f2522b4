# An erase was misordered after a restart with a wrong clock

**Found by** independent testers, models, on real processes of release 0.3.0.

**How it showed.** A cut-off region restarted with wrong wall clocks. Its erase removed later writes of another region, or missed earlier ones. Beside peers of 0.2.0, one restarted replica sufficed.

**Cause.** Without a running peer, the version clock takes the downtime from wall clocks, and an erase used that time. A ready peer of 0.2.0 did not count as running.

**Fix.** The clock keeps its last confirmed offset, and the commit refuses an erase if the offset has grown by over 500 ms since. A confirmed peer with the same time confirms it, and so do all members but one.
Refusing only with `clock_behind` was rejected, because a fast or slightly slow clock does not set it. Without the rule for jumps, a second region would take the fast time and erase the later writes of a third.

**Remains.** The region's puts and deletes have its time: it must take them, and cannot tell a wrong clock from a downtime. A client can also date an erase by that time and send it to another region.
That region refuses a fast time, and a slow one only with `Recall-First-Attempt`.
A header that marks an unconfirmed `Recall-Time` was examined, and not built. It cannot protect a key from `create_idempotency_key`, which that region must supply for its puts (W4).
It could protect the hedge of a client's own erase. Both clients would need a second estimate of the time, and an unconfirmed replica would have to stop suggesting its time in `invalid_timestamp`.

**Cost.** A region that restarts as a whole while two other members are unreachable takes no erases, even with correct clocks.

**Test.** `tools/regressions/writes/test_erase_with_wrong_clocks.py`, and `a_region_that_follows_a_fast_clock_refuses_erases_until_the_others_follow_it` in the simulator.
