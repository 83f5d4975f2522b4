# A repair never ended in a large cluster

- **Found by:** The simulator, with seed 8,602,471 on a001039.
- **Symptom:** Three repairs stayed pending, and the peers never received the entries behind them.
- **Cause:** The only copy of an entry was corrupt, and so was the row run that its repair needs, whose rebuild waits for that repair. `detect_deadlock` ends this state after a timeout that grows with the number of members, and each loss of contact restarted that timeout. The peers of the holder's region closed their links to it as a stalled source every 3 s. With eight members the timeout was 4.25 s, so it never expired.
- **Fix:** The timeout starts at the first contact with all members, and does not start again. The decision still needs that contact.
- **Failed attempts:** The first scenario passed on a001039, because all peers closed their links at the same times.
- **Cost:** After a partition, the replica may restart for recovery before it has asked every peer twice. Recovery asks them again.
- **Test:** `a_deadlock_over_a_last_copy_ends_in_a_large_cluster` in the simulator's `damage.rs`, which fails on a001039.
