# An old disk made current ones obsolete

**Found by** the simulator, in about one of 5,000 seeds with dropped tombstones.

**How it showed.** A replica with a current disk linked to a snapshot while a checkpoint was on its way, and then refused all requests as obsolete.

**Cause.** It had stored the announced horizon, and still took the snapshot's lower clean time, because that snapshot looked like a member which had just lowered its time.

**Fix.** [The members vote on each horizon](../horizon-agreement.md), and a disk goes below a proposed one only by aborting it.

**Tests.** `an_old_disk_that_links_during_a_checkpoint_makes_no_current_disk_obsolete` and `a_snapshot_that_starts_during_a_vote_on_the_horizon_makes_no_current_disk_obsolete` in the simulator.
