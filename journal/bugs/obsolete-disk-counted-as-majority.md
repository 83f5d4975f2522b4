# An obsolete disk counted toward a region's majority

**Found by** the simulator, in seed 1000001540 on 7964d3ef (W1).

**How it showed.** A cut-off region started on two snapshots, one older than the tombstone retention and one from just before the horizon. Both served and acknowledged an erase. After the heal both were obsolete, and only a hand-over could have saved that write.

**Cause.** A disk that was unused for the retention does not rely on a majority of its region, but its peers counted it toward theirs. The younger snapshot became ready that way, and was then the ready peer that the older one needed.

**Fix.** A heartbeat says whether its sender's disk may be obsolete, and such a disk counts toward no majority.

**Cost.** A cut-off region of two stays unready until the heal if one member was down for the retention and the other restarts before it returns.

**Limit.** Snapshots that are younger than the retention and form a majority by themselves still admit an older one. That remains a [known issue](../../docs/known-issues.md).

**Wrong guesses.** The seed was first taken for that known issue, which the fault model should exclude, and then for a restart that had renewed the saved wall time.

**Test.** `an_obsolete_disk_is_no_majority_with_a_snapshot_that_lacks_the_horizon` in the simulator.
