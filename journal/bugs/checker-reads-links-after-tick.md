# The R4 checker reads the links after the tick that made a replica ready

- **Found by:** The simulator, with seed 7,205,878.
- **Symptom:** R4 fails with `node 0 is ready with the contacts {}, none of them ready`.
- **Cause:** The checker is wrong. The replica waited for an entry that was corrupt on its only holder, a ready peer. Its two other peers closed their links to it, because one of its own entries was corrupt too.
  With a member unreachable, R4 lets it become a second copy without that entry, and it refused reads with `repairing`. Later in the same tick it closed the stalled link to the ready peer.
  The checker runs after the tick, and so finds no contact.
- **Fix:** A link that the tick has closed counts as a contact, but only if its targets are met. Every open link is checked as before.
- **Failed first:** Checking the targets of all links from before the tick. A tick can also close a link and then decide, so two valid scenarios failed.
- **Test:** `a_replica_may_become_ready_in_the_tick_that_closes_its_last_link` in the simulator's `readiness.rs`.
