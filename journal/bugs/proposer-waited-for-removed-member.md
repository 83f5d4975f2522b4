# The proposer of a horizon waited forever for a removed member

**Found by** the simulator, in seed 3010500981 on 0017d408 (M1).

**How it showed.** A replica proposed a horizon just as it was cut off, and restarted. Meanwhile the others admitted an old disk, which lowered their clean time, and removed two members. The proposer never linked again, and after their restarts no member became ready.

**Cause.** Only a disk that would lower its own clean time [aborted a proposal](../horizon-agreement.md), and only after a hello from every member. The proposer still counted the removed ones, and only a link could have told it of their removal.

**Fix.** A disk that is itself below the proposal aborts it too, under the same condition. The proposal could never be prepared while that disk is a member, and the argument for the abort does not depend on the clean time of the disk that decides it.

**Rejected.** A list of the removed members in each hello would be a second source of the membership, beside the log.

**Test.** `a_disk_below_a_proposed_horizon_aborts_it` in `crates/replication`. The seed passes on its own commit with only this change.
