# The cost of finding conflicts

## Problem

The conflict worker had three costs that did not follow the concurrent writes, and it missed conflicts.

| Fault | Cause |
|---|---|
| One erase took 10 s on every replica after 10,000 earlier ones. | It visited every memory that its assistant ever had, and each memory copied and visited every erase. It also scanned the whole memtable. |
| Each applied entry cost over 1 µs, although nearly none has a rival. | Each was looked up in the memtable's hash table, which was 60% of the worker's profile. |
| The worker took three cores of twelve machines after a heal. | Presumably it looked up each row of the backlog in all runs since the partition, for as long as it kept pace with the flushes. This was not profiled. |
| The list and the counter lacked conflicts that a trace had. | Four bugs: [a late delete](bugs/late-delete-after-erase-not-listed.md), [an undecided pair](bugs/undecided-pair-held-back-the-counter.md), [a repeated add](bugs/import-lost-to-repeated-add.md) and [a late update](bugs/late-update-not-counted.md). |

## Options

The plan was to replace the worker by something simpler. These designs were worked through on paper, and none was built.

| Design | Why not |
|---|---|
| Compare each entry with the previous row of its key while applying it. | A flushed predecessor needs a read on the commit thread, or the same knowledge of what its writer had seen. |
| Keep a table of the writes that some member has not seen. | It grows with a partition, to 1 GB for 45 million entries. Its overflow needs the scan of the runs that it was meant to replace. |
| Sort a private copy of the last seconds of rows, and scan the runs otherwise. | A bulk load outruns the copy. It then needs point lookups with Bloom filters again, as a third path. |
| Find conflicts during merges. | A merge can be hours away, and the counter is promised at once. |

Each ended with the existing two paths: lookups for a few new rows, and one merge of the runs for a backlog. So the structure stays, with one rule for all operations.

## The rule

A new row is compared with its *window*. That is the part of the log that its replica may not have held, or the whole log if its timestamp does not exceed all that its replica held.
The second half replaces the trust in the planner's `superseded` mark.

- An erase has a window too. It is not planned again at its commit, so its own list of seen entries must confirm the window.
- A write can lose only to the first erase that hides it, which a binary search finds. Only a superseded write gets all later erases.
- The memtable links each row to the previous one of its key. A row without a predecessor in its window is skipped without a lookup.
- During a catch-up the worker waits, and then reads the backlog in one pass.

## Results

| | Before | After |
|---|---|---|
| Memories that each replica examines for one put and erase after 150 such cycles | 151, by its code | 1 |
| CPU for ten adds and an erase after 500 / 5,000 cycles, on a busy machine | 79 ms after 1,000, and 10 s after 10,000 | 13 / 55 ms, including the requests |
| Lookups for 200 puts that are seconds apart from other writes of their ids | 400, by its code | 0 |

**A wrong guess** was that the windows alone would lower the steady cost. Loading and replaying 620,000 entries on six replicas took the worker 7.3 s with them, against 4.4 s before. The profile of that build led to the skipped lookups, whose gain was counted but not timed.

## What remains

- The candidates are not stored, so a list scans the rows for one retention after a start or an overflow.
- While a window reaches into an earlier memtable, as during a bulk load, each row needs a lookup again.
- The cost after a heal was not measured again on twelve machines.
