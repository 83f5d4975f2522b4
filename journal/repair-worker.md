# A repair that does not wait for compaction

## Problem

One thread ran both compaction and the repair of log segments, which kept them from rewriting one segment at the same time. A purge ends with a merge of the whole index on that thread,
which takes many minutes at full size. A corrupt entry found meanwhile stayed corrupt until then, and so did every read that needed it.
The state of both jobs, and of flushes and merges, was one struct of public fields that every job reached through `Replica`.

## Options

| Option | Result |
|---|---|
| Hand the purge's merge to the merge threads | A purge takes any wait of over a second for an obstacle, and then starts partial passes and yields to requests. Its stages would have needed a new case. Not built. |
| Two threads, and a lock around each step of either | The merge is one step. The simulator's threads are coroutines, so no thread may wait for a lock that is held during I/O. Not built. |
| **Two threads, and a claim for the rewrite of a segment** | Chosen. |

## Design

- `LsmScheduler`, `Compactor` and `Repairer` own the state. The first two know nothing of `Replica`, apart from the trait `CompactionContext`. The repair's functions still take the replica, because they use its protocol and its commit queue throughout.
- A segment is staged and replaced only under a `SegmentClaim`, which nobody waits for. A repair that fails to get it sets a flag, so that a purge's back-to-back rewrites cannot starve it, and the end of the current rewrite wakes it.
- A repair changes the forms of entries. Its claim therefore marks the compactor's plan as outdated before it is released, and the compactor gets no claim and confirms no purge until it has planned again.
- A repair used to check only that its segment had the same range as at its inspection. A pass can rewrite a segment without changing its range, if a read error was temporary, and the repair would then have put back an entry that the pass had removed.
  It now compares the count of rewrites. This was found by reading, and no test reached it.

In the scenario `a_repair_does_not_wait_for_the_index_merge_of_a_purge`, a sync of that merge hangs for a minute, and a flipped bit is repaired meanwhile.
