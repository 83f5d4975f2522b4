# Expiry

Users swept old memories with a delete by filter. In a partition, one region's sweep deleted a memory that the other had extended in time.
`expires_at` separates two steps. Hiding is local, immediate and reversible. Deleting waits for all members.

## Hiding

A read takes its replica's date once, and reports it. A date that never falls was rejected: one wrong clock would then hide memories for good.
BM25 statistics keep an expired memory until its delete, so they still depend only on the watermark.

An index chunk has a column of expiry times only if one of its memories expires. A field in every slot would have cost all other users 8 B of cache for each memory.

## Finding what has expired

| Option | Why it was rejected or chosen |
|---|---|
| The earliest expiry of each index block | One due memory makes the sweep read a whole block. |
| A sorted list in each index run | The list is incomplete during a rebuild. |
| A second row for each entry with an expiry, ordered by time | Chosen. The row table is always complete, its merges already drop dead rows, and a store without expiry has no such row. |

Every member sweeps, so each knows its own lag and can tell when a requested purge covers what is due. Only the ready member with the lowest name writes the deletes, because duplicates would multiply the tombstones.

## Why a permit takes two rounds

One report round shows that all clocks have passed a time, and fetches the earlier entries. That is not enough after a concurrent change: one member shortens an expiry to the past, while another, which lacks that update, still extends the old one.

So the first round also establishes which entries every member holds. From then on, each member refuses an update of a memory whose versions are among them and have expired.
The second round starts after every member's commits from before that point have ended, and fetches them. The delete is skipped if the memory's versions have changed since the sweep read them.

The permit uses the uncorrected wall clocks. The corrected date follows the majority, so two wrong clocks of three would suffice to destroy data.

## The timestamp of the delete

It is the second round's start less 1.5 key lifetimes, or 1 ns after the memory's generation if that is later. At the present time, the delete would destroy a put that has not arrived. An older one would stall the checkpoints.
For that, a commit now refuses a client's key that is older than 1.5 lifetimes, where the bound was 2. A key is accepted for only one lifetime on arrival.

The delete is therefore old from the start. A repeat of the add that created the memory, on a replica that no longer stores an attempt, is refused instead of stored below it.

## The adapters

- LangGraph refreshes a TTL on every read by default. A refresh grants 5% more than the TTL, so a hot item takes one write in a twentieth of its TTL, and never expires early.
- mem0 only hides expired memories, and `show_expired` returns them. With `expires_at` they are deleted, which fixes `get_all` but is a change of meaning, so `keep_expired` turns it off.
- A mem0 locator expires an hour after its memory. A change of the date makes the locator permanent, because two concurrent dates could merge differently in the two records.

## Tests

The simulator's model has the field, and its checker `x1_expiry` judges each delete by the true time and the members' clock errors. The seeds found that a requested purge waited without end for a slow clock, or in a cut-off region. It now gives up after 10 s and says so in the status.
The general black-box history does not model expiry. A separate check extends leases just in time under the same faults, and needs no history because their expiries only grow.

## Measurements

One run of `python -m tools.search.measure_expiry` had three replicas and 64 dimensions, on a busy 32-core machine. With a million memories that expire later, reads took as long as without an expiry, and an idle replica took no more CPU time.
Ten expired ones among them were deleted in 1.2 s. A million were deleted in 23 s, with 10 µs of CPU time for each on each replica.
While half of an assistant's million awaited their deletes, a vector search took 20 ms instead of 13, and a count 2.7 ms instead of 0.5.

The main job without expiry ran on three replicas at 2,000 operations a second, before and after this feature, side by side and twice.
It took 272 and 245 µs of CPU time for each operation before, and 263 and 214 µs after. The machine was overloaded, so this excludes only a large cost.
