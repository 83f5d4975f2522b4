# Creations of one id merge across a checkpoint

## Problem

An add or import took its replica's horizon as its generation, so that it beats the tombstones which that replica has dropped. Two attempts with different horizons were two creations, and the later one won as a whole.
It undid the patches of the first, and an erase between them hid only the first. A partition or crash within 10 s of a checkpoint sufficed, and [two of three black-box runs](release-checks.md#findings) showed it.

## Options

[No protocol makes both sides choose one generation](old-disk-hand-over.md#the-third-limit-stays) while both take writes. So either a side refuses, or the order must accept two generations. Only the last option was built.

| Option | Why not |
|---|---|
| A horizon takes effect once every member is known to hold it | The message that says so can be lost too. The window shrinks to its transit. |
| The same, and a replica refuses imports and opaque keys between the two phases | It is exact, but a region that is cut off at that moment refuses them until the heal (W4). |
| Only the creation time merges across generations | It ends the revival, but not the lost patch. |
| A constant generation, and tombstones that first stop hiding and are dropped a retention later | Rows, index merges and views would depend on the horizon of their snapshot, and tombstones would stay longer. |
| All initial generations are equal | A new add would merge with the erased version that its replica has dropped and another still stores. The two would then disagree for good. |
| Two generations are equal if each write's timestamp is above the other's horizon | A purged add can be later than the horizon of the delete above it. Its row, that delete and a new add then form a cycle. |
| **Two generations are equal if their checkpoint numbers differ by at most one** | Chosen. |

## Design

Each checkpoint has a number. The generation of an add or import stores its *anchor*, which is the horizon and the latest number of its replica, and an offset that puts adds above imports. It still takes 64 bits, so no layout changed.
`Generation` compares two anchored values by their offsets if their horizons are equal or their numbers adjacent, and everything else by time. The rows, the index, compaction and the conflict reports get that order from the type, and have no new case.

Two facts of the existing protocol make that exact:

1. **Concurrent creations differ by at most one.** Every member has measured after checkpoint n, and all hold its writes, before n + 1 is logged.
2. **A dropped version and a new creation differ by at least two.** The version is in the cut of some checkpoint n, so its own number is below n. Only a later checkpoint names that horizon, and the replica holds that one before it drops.

The earlier proof assumed one fixed order of all versions. This order is transitive only on the versions that one id can have. A put or delete between two adjacent horizons would form a cycle, but it is in the earlier checkpoint's cut, so neither replica would have created the id.
Three consequences needed code:

- A repeat that loses to a put or delete takes no anchor. [The first version missed this.](bugs/repeated-adds-formed-a-cycle.md)
- The delete with which a repair replaces a lost add was dated 1 ns above that add, and so lay between the horizons. It now keeps the anchor.
- A view of the index compares generations of different ids with a bound. It uses `to_lower_bound` for that.

The delay of 10 s is gone, and so is the guess whether a generation on a whole second belongs to a put.

## What remains

Old disks that are a cut-off region's majority can lag by two or more checkpoints with another horizon. Their creations do not merge with those of the current members. That needs several replaced disks and a partition.

## Tests

The simulator's model compares with the product's type, so T3 has two independent conditions: a creation equals each concurrent one of its kind, and beats a dropped version. The planted bugs `adjacent-anchors-differ` and `all-anchors-overlap` break one each.
The two regression tests on real processes now cut the link while the checkpoint is in transit, because no delay is left to aim at.

| Run | Result |
|---|---|
| 7,000 seeds that drop tombstones: 2,000 each from 1,000,000,000, 1,016,000,000 and 3,000,000,000, and 1,000 from 1,008,000,000 | Three failed, none by a revival. In 3000000218, E4 ran too early after an expiry. In 1000001540, two obsolete disks acknowledged a write, which needs a hand-over. In 1016001728, the new condition counted an import whose only disk had been replaced. |
| 3,000 plain and expiring seeds, with a temporary patch that gives half of the processes an adjacent anchor | None failed. They merged 4,981 pairs with different horizons, and the 7,000 above only 83. |
| The black-box check with `--operations --retention 3 --tombstone-retention 4`, without loop devices | All five runs passed, three of them with `--keys`. `scripts/test` now has one. |

The first run with that patch failed three seeds, because the model still dated a repair's delete by its timestamp.
The earlier conditions of the simulator could not find the bug: its model copied the generation from the entry, and so agreed with the revival.
