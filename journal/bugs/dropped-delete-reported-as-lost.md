# A dropped delete was reported as lost to a later put

**Found by** the simulator, in about one of 3,000 seeds with dropped tombstones.

**How it showed.** A trace or a list of conflicts named an expired delete as lost to a put of the same id, although every replica had held the delete for the whole retention.

**Cause.** The put's replica had dropped the tombstone, so its entry did not name the delete. A replica that still stored it took the two for concurrent.

**Fix.** A delete below the horizon at the put's timestamp counts as seen. [The search](../split-and-horizon-seeds.md#causes) has the reasoning and what remains.

**Test.** `a_delete_that_the_writer_has_dropped_is_not_reported_as_lost` in the simulator.
