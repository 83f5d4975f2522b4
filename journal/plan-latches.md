# Outdated plans wait behind latches

## Problem

A write reads on its request's thread, and another write can change what it read before its commit. The commit thread then planned it again, with blocking reads, while all other writes and all replication waited.
That needed a budget of 2 MiB for each commit, a way to copy the unchanged entries of a batch (`plan/reuse.rs`), and a third path that returned the write to its request. A batch whose changed memories exceeded the budget [still starved](bugs/large-batch-starves.md).

## Options

None but the chosen one was built.

| Design | Why not |
|---|---|
| Every write takes a latch on its assistant from its plan to its commit. | An assistant would get one write for each commit, which is 125 a second under load. |
| An outdated plan returns to its request, which takes the latch. | Key writes, member changes, loss records, merges and the simulator would each need the loop. |
| A latch that holds back only local writes | A peer that patches one memory ten times a second would starve a large batch, which copying had prevented. |
| Commit a plan that only a peer's entry has outdated, as a concurrent write. | A replica would write without having seen what it has already reported as held. Compaction and the conflict windows rely on the opposite. |
| **The first plan is optimistic. A worker repeats an outdated one behind a latch on its row keys.** | Chosen. |

## Design

The commit thread only compares keys. It grants latches between commits, oldest write first, so a new plan sees everything before it and is repeated once.
A latch holds back the local writes that would outdate the plan, and each origin from its first span that would. Other memories, also of the same assistant, are not delayed.

- Peers are held back for at most 1 s. While a span is held, new latches do not hold peers, so overlapping latches cannot starve an origin.
- The worker has two threads, and at most one expensive plan runs. So a large batch does not delay the repeats of small writes.
- A write that waits behind latches is refused after 1 s, like any queued write, or after 4 s if its plan is expensive.
- A plan that only a flush has passed is checked against the runs, and not repeated.

`Committer` now owns the delayed, queued, latched and pending writes, and `WriteAdmission::admit_write` decides from one `LoadSample`.
Disk space is still allotted when the group forms, because `statvfs` can block and the frames of peers use the same bytes.

## Costs

- An outdated write commits one group later than before.
- A large batch is planned whole again. If a peer changes one of its memories meanwhile, that peer's later entries wait for the plan. Before, everything waited, but for at most about 70 ms for each commit.
- A batch whose plan takes over 1 s can starve while a peer keeps changing one of its memories. Copying had handled that if the changed memories were small. Two later attempts did not reproduce it: batches of 1,000 updates of one memory with 60 kB of metadata committed while a peer patched it.

## Result

A batch of 1,000 updates of a memory that two other clients keep patching now commits (`tools/regressions/writes/test_batch_contention.py`). In the simulator, eight concurrent updates of one memory need seven repeated plans.

Both designs ran at the same time on an overloaded machine, with two replicas each and clients that patch one memory. No request failed. The cells list the writes a second of two rounds.

| Clients | Planning on the commit thread | Latches |
|---|---|---|
| 2 on one replica | 167; 160 | 155; 154 |
| 32 on one replica | 265; 170 | 238; 180 |
| 32 on both replicas | 558; 434 | 464; 436 |
