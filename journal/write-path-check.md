# An independent check of the batched replication and the new write rules

A model that wrote neither tested both on real processes, on a machine with a load of 100 to 170 on 32 cores.
It found three bugs, all in the new rules: [a starved delete by filter and a silent dry run](bugs/filter-delete-starved-by-updates.md), and [updates that a stored batch blocked](bugs/held-batch-blocked-updates.md).

## Faults of the second copy

The peer that gets each write at once was paused, silently cut off or killed, after 2.5 s of idleness and under three writers. Release 0.4.0 ran at the same time. The regions were 80 ms apart, and no write failed.

| Slowest write, in ms | 0.5.0 | 0.4.0 |
|---|---|---|
| Two regions of three, default durability | 98 | 105 |
| The same with `Recall-Durability: region`, and a fault of a remote replica | 748 | 679 |
| Three regions of one, either durability | 205 | 161 |

Without a fault, every read with a token succeeded on another replica, within 139 ms (0.4.0: 77 ms). Batches of 4 MB took up to 646 ms (550 ms).

For durability, eight writers ran until all loop disks lost power, with and without such a fault. The origin's disk, or its whole region's, was then emptied. None of 1,759 acknowledged writes was missing in ten rounds. Emptying every disk showed that the check notices a loss.

## Histories

- The black-box check with `--operations --keys` on six replicas passed before and after the fixes, with about 34,000 verified reads each.
- A second checker, with all kinds of writes on a few ids of twelve replicas, verified 12,222 reads before the fixes and 11,301 after them. It had to learn that an arbiter executes writes with an ETag, so it no longer bounds what their replica held.
- Its only finding is harmless, and was left. A batch with an opaque key updated one embedding twice, and ran on two replicas. A conflict names the first update of one attempt as lost to the second update of the other, although the batch itself replaced that value.

## The new refusals

- A silently cut-off replica refused reads after 12.1 s, which includes the 2 s of the failure detector, also if only one direction was cut. After a pause of 14 s it refused at once. It served no erased memory after the heal.
- In a cut-off region, deletes by filter of the Python client and the CLI succeeded, also with an opaque key, a dead first URL or a hedge. Behind a backlog, an export and a delete returned after 2 s and named the other region.
- A token had at most 228 characters after 200 client embeddings in 40 assistants. The other side of the partition refused that session's puts without an embedding, as documented, and took its adds and other puts.

## Changed tests

The changes of the simulator's checkers since 0.4.0 that concern writes, imports and isolation only add conditions or rename. Two tests had lost strictness, and have it again. One relied on a link delay to keep a put in flight, and now limits the link's bytes. The other cut off two replicas instead of one, and now also runs on a pair.
