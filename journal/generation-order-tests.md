# An independent test of the order of generations

A model that had not written [the order](overlapping-generations.md) tested it on real processes with its own oracle, and then read every sort, map and search that uses it.

## What ran

The oracle keeps the writes of each id with their side of the partition, and derives its state from the conflict rules. Each round cuts two regions apart while a checkpoint is in transit, writes 110 ids on both sides, heals, and injects a fault.
The writes are adds with both kinds of key, imports with and without `replaces` or `overwrite`, puts, patches, deletes, erases and expiries. The faults are wiped disks, lost rows or indexes, restored backups, restarts, pauses, wrong clocks, changed retentions, rebuilds and purges.
It compares gets, lists, searches and audits, and requires a conflict for each lost patch and none for merged creations. It caught a planted loss of a metadata key.

| Run | Result |
|---|---|
| Repeats of an add below a put, without faults | [A replica aborted.](bugs/repeated-adds-formed-a-cycle.md) |
| An upgrade from 0.4.0, one region at a time, with retries on the other side | [A retry undid a patch or an erase.](bugs/retry-across-the-upgrade-undid-an-update.md) Repeats after the upgrade were right. |
| After the fixes: 46 rounds on four clusters, each of which was then restored from its backup | No violation in 72,000 reads |
| After the fixes: a cluster that splits, with rounds in the parent and in both children | No violation in 14,000 reads |
| A hand-over of 420 combinations of shared, old and current writes, with each value of `--unverified` | Nothing was revived or lost without being listed. The list also names adds that the old disk itself had erased, which stay erased. |

Lost entries and removed members were only part of one black-box run with `--operations`, whose single alarm was [a race of the harness](checker-changes-review.md#the-changes-for-release-050). The oracle's first alarms were its own faults: it had ordered the writes of two regions by the wall clock, and had compared entry ids while a merging update was in transit.

## What the code shows

- **Wrap-around.** The checkpoint number has 18 bits, which last 1,250 years with the default retention and 7 years with one hour. After that, a new creation merges with an erased header that is exactly one period older, give or take one checkpoint, if another replica still stores it. The horizon's 34 bits last until 2514.
- **A user's timestamp** cannot look like an anchor. That needs a time after 2262 or within 1,024 ns of 1970, and both are refused.
- **Sorts and maps** compare the versions of one id, except for one map that mixed them with erases. It now uses entry ids.
- **Cycles remain possible** with three concurrent creations of one id, if one of them is from 0.4.0 or from disks that lack two checkpoints. The conflict search tolerates that, but a sort of the rows may panic. This was not reproduced.
