# A cold search that does not read tombstones

## Problem

An index run kept an assistant's tombstones in the same blocks as its live records, so a cold search read and sorted all of them, and then dropped them.
With 100 live and 200,000 deleted ids, that took 38 ms instead of 0.4 ms. After an erase of 2 million memories, a cold search of 10 new ones took 3.1 s until the next purge.
Dropping tombstones after a retention would not help while they are retained, which is when a busy assistant has the most.

A view needs a tombstone in two cases. It can hide a record of an older run, which is usual. Or it can hide a lower version that arrived later, which is rare.
The second case cannot be ruled out by time: every add has generation zero, and a cut-off replica can update a deleted memory at any later time.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Store a 32-bit hash of each tombstone's id, and read everything on a hit | It still reads 4 B for each tombstone, and every delete of an older memory is a hit. |
| Store the live records a second time, in blocks of their own | Merges write up to 40% more. |
| A filter of tombstones in each index run, with the first id of each block | About 3 B of RAM for each tombstone, and it does not cover erased records. |
| Record at the flush whether an id has an older row | A rebuild cannot know that. |
| Look every live id up in the rows | Row runs and index runs have different boundaries, so many ids would find their own row, at one device read each. |
| **Separate blocks, and a class for deletes in the row filters** | No RAM for each tombstone, and a false positive costs one page. |

## Design

- A run keeps an assistant's first few tombstones with its live records, and the others in blocks of their own. That is 4 in the log's first run, and 1,024 in a later one, whose tombstones usually hide older records.
- The directory has a summary of those blocks: each origin's last entry and the latest timestamp, which session tokens need. Large sets of main blocks have one too, with their latest creation, and the directory lists each erase. So a load also knows which main blocks an erase has made dead.
- A load skips dead blocks unless they are smaller than 16 times the records that would need a lookup. So in the worst case it reads 17 times its other blocks, and the first run's deletes are always skipped.
- The view then probes the row filters for each live record from another run. A key whose greatest version in a row run is a delete sets other bits of the same filter block, so a live memory's own row is no hit.
  On a hit, the view reads the tombstone's entry from the log, as it does for a range that is being rebuilt. A cached view does the same for each new id.
- The audit reads every block, so it still compares the index with the rows independently.

A first idea was to keep each origin's last delete among the live records instead of a summary. A streaming writer can only keep each delete that raises a maximum so far, which is all of them if ids ascend with time.

## Results

Two replicas, after a purge and a restart, on a machine with a load average of 90. Each figure is the median of three first searches, in CPU time of the replica.

| Assistant | 0.4.0 | With separate blocks |
|---|---|---|
| 100 live memories | 1.1 ms | 1.3 ms |
| 100 live and 200,000 deleted | 120 ms | 1.0 ms |

`crates/index/tests/index/tombstones.rs` counts the bytes and entries that a load reads: with 30,000 deleted or erased ids, a view reads the blocks of its live memories and at most one entry.

## What remains

- Records that a newer run's deletes have made dead are read until the two runs are merged. A mass delete therefore slows cold searches until the next merge of all runs, or `recallstore compact`.
- Tombstones in a memtable are still copied by a cold load, until its flush.
