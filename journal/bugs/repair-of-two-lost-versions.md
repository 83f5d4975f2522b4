# A repair of two lost versions restored a much older one

**Found by** the simulator, in one of about 20,000 seeds.

**How it showed.** After a memory's two latest versions were lost together, it returned to a version that an intact, later put had replaced.

**Cause.** Compaction kept only the header of the version directly below the current one. It removed the next lower one, although a still lower one stayed whole in another segment.

**Fix.** Compaction also keeps the header of each version whose predecessor stays whole. So the greatest version that is not lost is either the true previous one, or a header, after which the repair deletes the memory.

**A second cause.** The previous version was corrupt on the repairing replica, and a peer had only its compacted range. The repair took it for lost, and restored the version below it. Such a version now counts as purged.

**Rejected.** Keeping every header above a whole version would keep a hot memory's entire history until its oldest segment is rewritten. Keeping the concurrent updates of every earlier state would make each purge rewrite most segments twice.

**Cost.** At most one more header for each memory and segment, until a later pass. A memory with two versions is not affected, and neither is a purge whose versions are in log order.
The simulator's 200 seeds from 700,000 overwrite a few ids constantly. With the fix they made 23,932 entries header-only instead of 23,105, and rewrote 20,649 segments instead of 20,612. Of the purges, 7.8% instead of 5.8% scanned a second time. It was not measured on real processes.

**Tests.** `a_repair_of_two_lost_versions_restores_no_older_version` and `a_repair_restores_no_older_version_if_the_previous_one_is_corrupt_and_a_peer_has_removed_it` in the simulator.
