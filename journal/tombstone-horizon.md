# Tombstones are dropped below a horizon that all members have verified

## Problem

Every deleted id kept about 330 bytes of disk and 27 of RAM forever, and compaction read all of them. Dropping a tombstone by its age alone revives the memory as soon as a disk with the old version returns.

## Decision

1. **Clean time.** A disk is clean at a time if it stores no version below an earlier delete. Each member measures that with a scan of its rows, after two [report rounds](../crates/replication/src/report_round.rs) have fixed the writes that precede the time.
   The result is two key lifetimes below the version clock at most, because a timestamped key can backdate a write.
2. **Checkpoints.** Four times in a retention, the member with the lowest name logs the minimum, with a *cut*: the entries that all members held after their scans. A checkpoint names the *horizon*, which is the time of one that is a retention older, in running time.
3. **Links.** Linked disks take the lower clean time, and store it before they subscribe to a new origin. A disk whose clean time is below a horizon is *obsolete*, and gets no link.
4. **Generations.** An import takes the horizon as its generation, and an add 1 ms more. Otherwise it would be live on a replica that has dropped the tombstone, and dead on one that has not.
5. **The drop.** A merge first joins the runs past the checkpoint. The replica then stores the *drop point*, drops the deletes from the log, and lets later merges omit their rows and index records. Each run records the horizon that it was written under, so a restored old run is discarded.

Three details came from counterexamples:

- **A delete must be in the cut of the horizon's own checkpoint,** not only in that of the checkpoint that names it. An old delete can return from an old disk after the scans, while a copy of another disk still stores its put.
- **The runs are merged before the log is rewritten.** In the other order, a restart can meet an index record of a put whose delete is only a compacted range.
- **A horizon is announced to all members before it is logged.** Otherwise a member that lacks the record admits an old disk, takes its clean time, and becomes obsolete with it.

Only a purge removes every version below a delete, so purges run twice in a retention while tombstones exist. At the defaults that is rarer than the erasure deadline requires. The rows of idempotency keys stay for two key lifetimes.

## The two limits

| Limit | What was done | What remains |
|---|---|---|
| Obsolete disks that reach only each other take writes, which are lost. | After a downtime of one retention, a majority of the region no longer makes a replica ready. | Snapshots from before the first checkpoint, wrong wall clocks, or old disks on all members that they know. The replica reports how many entries only it holds. |
| A partition just after a checkpoint gives two creations of one id different generations, so they do not merge. | A horizon takes effect 10 s after its record, so only a partition that starts before the record arrives has this effect. | The lower creation loses with its updates, and C5 reports them. |

Rejected for the second limit: a generation that changes at fixed times (any partition across such a time has the effect), treating old tombstones as absent by their time alone (replicas disagree while their clocks do),
a filter of dropped ids (it grows forever), and refusing creations until all members confirm the horizon (a cut-off region must take writes).

## Measurements

`tools.peak steady-state --memories 150000 --memory-limit-mb 218 --steps 29000x445` on a disk: 8,500 writes a second, so a turnover takes 44 s. The history retention and the key lifetime were 4 s, and the tombstone retention 22 s.
CPU is that of compaction and merges per applied write. RAM is that of the segment maps and row filters. Eight runs shared an otherwise idle machine with 32 cores, built without LTO. The table has two equal ones, whose verified answers were all right.

| Turnover | µs | µs of the whole replica | MB of disk | MiB of RAM | MiB of the process |
|---|---|---|---|---|---|
| 1 | 19.6 / 20.8 | 100 / 102 | 508 / 509 | 1.9 / 1.9 | 133 / 140 |
| 2 | 30.0 / 29.5 | 110 / 107 | 596 / 597 | 4.5 / 4.5 | 158 / 159 |
| 3 | 32.1 / 32.3 | 108 / 106 | 622 / 617 | 5.3 / 5.2 | 163 / 159 |
| 5 | 33.3 / 31.2 | 112 / 110 | 630 / 631 | 5.8 / 5.8 | 159 / 162 |
| 7 | 30.8 / 33.1 | 106 / 108 | 688 / 682 | 5.9 / 5.8 | 162 / 163 |
| 9 | 32.0 / 32.4 | 107 / 112 | 635 / 642 | 6.2 / 6.2 | 162 / 160 |
| 10 | 31.7 / 32.3 | 116 / 117 | 633 / 644 | 6.2 / 6.3 | 162 / 161 |

From turnover 3 to 10, the CPU of compaction, the disk and the process's memory stay within 5%, and the whole replica's CPU within 10%. **The maps and filters grow by 17 to 21%,** mostly before turnover 5.
**The target of 25 µs is missed.** The scan for checkpoints adds 1 µs.

## Verification

The simulator's model keeps every tombstone, so each read checks that nothing returns. Seeds from 1,000,000,000 on use a retention of 2 to 5 s, return archived disks and directories of any age, and roll several disks back during a resync.
Checker E5 requires that no usable disk, archived ones included, stores a version below a dropped delete, and that all tombstones go once the faults stop.



Of 5,500 new seeds (3,000 plain, 1,500 with member changes and 1,000 with splits), 22 failed, and none showed a revived memory. Most were errors of the checkers, which are fixed.
In one, a current disk became obsolete through an old one, which is a [known issue](../docs/known-issues.md#lost-or-revived-data-after-several-faults).
These failures, of that run and of a later unfinished one, have no confirmed cause:

| Message | Circumstances |
|---|---|
| R1: a compacted range reuses a sequence | A salvage after several corruptions, with lost entries |
| M1: a drain is not acknowledged | A member that was added to a child shard never linked. |
| E1: removed an entry, or compacted a member change | The only intact copy was on an obsolete disk, so probably the checker's accounting |
| P1: a node stores the other child | A split and an old disk |
| T3: a repeat got `idempotency_conflict` | Its memory had been deleted 3 s earlier. |

Four planted bugs are caught. Two others were not caught in 300 seeds, so these rules rest on reasoning: the merge before the drop, and the lowering of the clean time.

Once a member has been added, the simulator replaces only one log at a time, because several old disks that do not know that member are the remainder of the first limit.
