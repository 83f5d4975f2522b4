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
- **A horizon is announced to all members before it is logged.** Otherwise a member that lacks the record admits an old disk, takes its clean time, and becomes obsolete with it. That announcement has since become [a vote](horizon-agreement.md).

Only a purge removes every version below a delete, so purges run twice in a retention while tombstones exist. At the defaults that is rarer than the erasure deadline requires. The rows of idempotency keys stay for two key lifetimes.

## The two limits

[A later attempt](old-disk-hand-over.md) has made the writes of the first one recoverable.

| Limit | What was done | What remains |
|---|---|---|
| Obsolete disks that reach only each other take writes, which are lost. | After a downtime of one retention, a majority of the region no longer makes a replica ready. | Snapshots from before the first checkpoint, wrong wall clocks, or old disks on all members that they know. The replica reports how many entries only it holds. |
| A partition just after a checkpoint gives two creations of one id different generations, so they do not merge. | A horizon takes effect 10 s after its record, so only a partition that starts before the record arrives has this effect. | The lower creation loses with its updates, and C5 reports them. |

Rejected for the second limit: a generation that changes at fixed times (any partition across such a time has the effect), treating old tombstones as absent by their time alone (replicas disagree while their clocks do),
a filter of dropped ids (it grows forever), and refusing creations until all members confirm the horizon (a cut-off region must take writes).

## Measurements

`tools.peak steady-state --memories 150000 --memory-limit-mb 218 --steps 29000x445` on a disk: 8,500 writes a second, so a turnover takes 44 s. The history retention and the key lifetime were 4 s, and the tombstone retention 22 s.
CPU is that of compaction and merges per applied write. RAM is that of the segment maps and row filters. Five runs shared an otherwise idle machine with 32 cores, built without LTO, and all 41,900 verified answers were right.
0.4.0 ran once, with the same history retention. The other columns have two equal runs.

| Turnover | 0.4.0: µs | MB of disk | MiB of RAM | Now: µs | MB of disk | MiB of RAM | µs of the whole replica, 0.4.0 and now |
|---|---|---|---|---|---|---|---|
| 1 | 32.7 | 547 | 2.2 | 18.1 / 19.8 | 522 / 526 | 2.1 / 2.1 | 127, 98 / 95 |
| 2 | 44.1 | 661 | 5.9 | 27.1 / 26.0 | 600 / 606 | 4.5 / 4.6 | 141, 99 / 103 |
| 3 | 47.6 | 753 | 9.1 | 24.9 / 29.3 | 607 / 617 | 4.9 / 5.1 | 137, 98 / 102 |
| 4 | 50.4 | 847 | 12.1 | 29.4 / 27.4 | 616 / 625 | 5.4 / 5.3 | 148, 106 / 102 |
| 5 | 49.0 | 978 | 15.3 | 25.7 / 25.6 | 620 / 626 | 5.4 / 5.8 | 140, 101 / 94 |
| 6 | 53.0 | 1,087 | 18.4 | 25.8 / 29.5 | 615 / 625 | 5.6 / 5.6 | 150, 97 / 97 |
| 7 | 54.7 | 1,156 | 21.6 | 27.0 / 27.9 | 622 / 625 | 5.8 / 5.7 | 152, 102 / 106 |
| 8 | 65.7 | 1,273 | 24.6 | 29.9 / 28.7 | 607 / 612 | 5.8 / 5.6 | 159, 103 / 100 |
| 9 | 60.4 | 1,339 | 27.5 | 24.2 / 26.3 | 629 / 622 | 5.9 / 5.8 | 152, 95 / 102 |
| 10 | 62.4 | 1,445 | 30.7 | 30.3 / 29.0 | 629 / 627 | 6.0 / 5.9 | 153, 107 / 107 |

- From turnover 3 to 10, the disk grows by 2 to 4% and the whole replica's CPU by 5 to 9%. The process stays at 158 MiB. **The maps and filters grow by 16 to 22%,** and still by about 0.1 MiB in a turnover at the end. The cause was not found.
- **The target of 25 µs is missed at this retention:** the means of turnovers 3 to 10 are 27.2 and 28.0. The scan for checkpoints adds 0.7 µs.
- With a retention of 44 s, the means are 23.5 and 24.6 µs, because purges are half as frequent. The disk then ends at 740 MB, and the maps and filters grow from 7.3 to 9.2 MiB.
- The first version took 32 µs at both retentions, among eight runs. Nearly half of its compaction was the scan for garbage, so timed passes now read the rows at 4 MiB/s instead of 16.

## Verification

The simulator's model keeps every tombstone, so each read checks that nothing returns. Seeds from 1,000,000,000 on use a retention of 2 to 5 s, return archived disks and directories of any age, and roll several disks back during a resync.
Checker E5 requires that no usable disk, archived ones included, stores a version below a dropped delete, and that all tombstones go once the faults stop.



Of 5,500 new seeds (3,000 plain, 1,500 with member changes and 1,000 with splits), 22 failed, and none showed a revived memory. Most were errors of the checkers, which are fixed.
In one, a current disk became obsolete through an old one, which is [fixed](horizon-agreement.md).
After the fixes, 4 of 7,500 further seeds of the three kinds failed, again without a revival. One is a false conflict report (C5). These failures, some of them from an unfinished run, had no confirmed cause until [a later search](split-and-horizon-seeds.md) explained some:

| Message | Circumstances |
|---|---|
| R1: a compacted range reuses a sequence | A salvage after several corruptions, with lost entries |
| M1: a drain is not acknowledged | A member that was added to a child shard never linked. |
| E1: removed an entry, or compacted a member change | The only intact copy was on an obsolete disk, so probably the checker's accounting |
| P1: a node stores the other child | A split and an old disk |
| R3: a node is not ready | The last copy of an entry was destroyed after member changes. |
| T3: a repeat got `idempotency_conflict` | Its memory had been deleted 3 s earlier. |

Four planted bugs are caught. Two others were not caught in 300 seeds, and [needed scenarios](split-and-horizon-seeds.md#three-planted-bugs-that-random-seeds-miss): the merge before the drop, and the lowering of the clean time.

Once a member has been added, the simulator replaces only one log at a time, because several old disks that do not know that member are the remainder of the first limit.
