# Old disks hand their writes over through a restore

## Problem

Three limits came with splits and dropped tombstones, and each lost writes:

1. Obsolete disks that reach no current one take writes, which no member may fetch.
2. Snapshots from before a split do the same.
3. Two creations of one id do not merge if a partition begins while a checkpoint is in transit.

## No refusal can prevent the first two

Take a region that is cut off and restarts. In one history its disks are current. In the other they are snapshots with the same bytes, the wall clocks read the same, and the other regions have split or moved the horizon since.
The region receives the same input in both, and W4 makes it take writes in the first. So it takes them in the second, and the only fix is to deliver them afterwards.

One case was no such pair. A disk from before the first checkpoint counted toward a majority after any downtime, although its wall clock showed its age. It now waits like any other.
The simulator had marked those snapshots as copies, and no longer does.

## Decision

`restore replica CURRENT --hand-over OLD` appends the entries that the current backup lacks, with their origins and sequences. The members fetch them from the restored replica, so merges, erases, revocations, conflict reports and tokens need no new code.
One process sees both whole logs, and decides for each entry:

| Entry | Form in the restored log |
|---|---|
| A delete, an erase, a key or a member change | Unchanged |
| A version at or above the clean time, or of a memory whose stored version is not above it | Unchanged, because no verified or dropped delete is above it |
| A version below the clean time, and below a stored put or delete | A compacted range. The command names the memory. |
| An update below the horizon, of a memory that the cluster once had and no longer stores | The same, because its delete was dropped |
| A creation below the horizon that only the old disk has, with its updates | A copy in the generation of a new add or import, and a range that depends on the copy |
| Another shard's entry, a checkpoint or a split | A compacted range |

The copy is needed for every add of an obsolete disk. With its own generation, it would be dead on a member that still stores an old tombstone of that id, and live on one that has dropped it.

| Rejected | Why |
|---|---|
| A one-way link on which members pull the entries | Each member would decide by itself, at different stages of its drop, and they could differ for good. A disk from before a split would need such links to both children. |
| Repeating the writes through the API | It implements the merge rules a second time, gives the writes new timestamps, and makes an old erase remove later memories. |
| Raising the generation in place | Two hand-overs at different horizons would give one sequence two contents (R1). |

The tests are `test_obsolete_disk_hand_over.py` and `a_disk_from_before_a_split_hands_its_writes_over_to_both_children`, on real processes. The simulator does not run the command.

**What remains.**

- An operator must run it, as for the refill that such a disk needs anyway. The replica keeps its data and names the command until then.
- A version that becomes a compacted range has no conflict report, only the command's warning.
- Old disks that take each other for all members remove entries by themselves, which a cut-off region never does. A delete that they have dropped is then not handed over.
  An updated import whose first entry they have removed looks like a deleted memory, because an import has no creation time. The command names it.

## The third limit stays

[A later design](overlapping-generations.md) removed it by giving up the proof's assumption of one fixed order.

An add must be above every tombstone that may be dropped, and below all others. A replica that has dropped a tombstone has forgotten its id, so the generation cannot depend on the id, and must rise with the horizon.
Both sides of a partition must take adds (W4), and theirs merge only if they choose the same generation. That is the problem of the two generals:

1. Without any message, a side must keep the old generation, or its add would beat a delete that is not verified. After all messages, both must use the new one.
2. Lose the last message. Its sender sees no difference, so it uses the new generation, and the receiver must too.
3. Repeat that until no message is left, which contradicts the first step.

`experiments/creation-generations/check_generation_rules.py` tries all rules for up to nine rounds of messages, and none of the 65,536 agrees in every partition. So no further phase or delay removes the window.
`a_write_that_loses_to_an_import_with_a_later_horizon_is_reported` shows the window in the product.

The proof assumes that versions have one fixed order. W4 does not exclude a design without that:

- Every add keeps generation zero. A tombstone below the horizon hides nothing, but still refuses an import. It is dropped one retention later, when every usable disk knows that.
- Then the order of rows, the index's merges, the cached views and compaction would all depend on the horizon of the snapshot that reads them. A state would no longer be a function of its entries alone (C1), and tombstones would stay twice as long.

That was not built. The window is one message delay and [the 10 s until the horizon takes effect](release-checks.md#findings), four times in a retention. It also needs one id that both sides create, and the loser is reported, as for two puts.
