# Disk use under sustained overwrites

## Problem

Disk use must level off at twice the live data, apart from retained history and tombstones. `log-compaction.md` has the design.

## Method

`recallstore-bench disk-use` adds single writes to the main job: 80% updates and 10% deletes of uniformly chosen memories, and
10% adds. Uniform choice is the worst case, since every segment ages alike. Live data is the id, text, metadata and vector,
1.73 KB for each memory. Disk use is every allocated byte of one replica, history and tombstones included. History is
retained for 1 s. Write amplification is the bytes written to the device for each byte of content stored. Each row is one run of 45 s.

| Memories | Writes/s | Machine | After loading | Mean of the second half | Maximum | Write amplification |
|---|---|---|---|---|---|---|
| 20,000 | 2,500 | 2 cores, dev profile | 1.46 | 2.34 | 2.52 | 5.9 |
| 200,000 | 25,000 | 32 cores | 1.46 | 2.40 | 2.95 | 5.0 |

## The first result

The data was overwritten about five times, and after 4 s the samples lay between 2.15 and 2.95. History and tombstones account for
about 0.2 (computed), so the mean misses the target by about 10%, and the peaks by more.

In the second half of the smaller run, the log was 1.6 times the live data, the index 0.4 to 0.7, and the rows 0.26 to 0.37.
The rows were still growing, by about 105 B for each write: the 80 B row of an idempotency key stays for two hours, whatever
the history retention is.

Headers, rows and the index make the ratio 1.46 before there is any garbage. A segment is rewritten when a third of it is dead,
the oldest index run is merged after 40% of growth, and a merge keeps its inputs until its output is complete.

## Designs

400,000 memories, 10,800 contents stored a second for 70 s, a budget of 128 MiB, on tmpfs of a 32-core machine. One run each; the
figures cover the second half. Bytes and CPU are those of the flush, merge and compaction threads, plus the log's bytes. In the skewed load, a
fifth of the memories get all overwrites.

| Design | Load | Mean | Maximum | Write amplification | CPU µs per content |
|---|---|---|---|---|---|
| Each segment at a third of garbage (`experiments/disk-use`) | uniform | 2.04 | 2.47 | 5.0 | 34 |
| The same | skewed | 2.03 | 2.39 | 5.0 | 32 |
| **One budget of 20% for the log** | uniform, two runs | 2.00, 1.99 | 2.45, 2.29 | 6.0, 6.0 | 18, 21 |
| The same | skewed | 1.92 | 2.23 | 4.6 | 13 |
| A budget of 10% | uniform | 1.84 | 2.22 | 9.2 | 38 |
| A budget of 40% | uniform | 2.30 | 2.57 | 4.2 | 13 |

The budget rewrites the segments with the most garbage until the rest fits, and the whole index is merged after growing by twice
the percentage. Under uniform overwrites it is no better than a threshold, and writes a fifth more for 2% less space. Under skew it needs
less space and fewer writes. 20% is the greatest value tried whose mean meets the target; `garbage_percent` sets another.

The rows with a budget include these changes, which were not measured separately:

- **Finding garbage cost more than copying live data**, which was not expected. The profile was led by the search in a segment's map
  for each dead row, in the random order of the rows. Dead rows are now grouped by segment first, and a pass runs once half the budget is used,
  not after 5% of growth. The compaction thread fell from 298 to 108 ms of CPU a second; the budget alone had gained 12%.
- A merge drops the row of an idempotency key once its entry is removed and the retention has passed, since a lookup ignored
  it by then anyway. Expiring all keys with the retention was rejected: with a short retention, a retry would apply a live write again.
  Rows fell from 0.18 to 0.16.

On the disk, under a RAM limit of 400 MiB, rewrites and large index merges were run with and without the page cache, side by side.
Direct I/O took 23 µs per content instead of 31, and the search p99 of that overloaded disk was 73 ms instead of 528. It applies once the
data exceeds the caches.

With the default budget of a large machine, a tail of up to 1 GiB could exceed a small store, and no pass reaches it. A tail is now flushed
early when its history has expired and exceeds a quarter of the garbage budget. The mean there is 2.06.

## Tombstones

`recallstore-bench tombstones` deletes a random half of 200,000 memories, one request each. Ids have 32 B.

| Bytes per deleted id | Log | Rows | Index | Total |
|---|---|---|---|---|
| At first, after background compaction | 577 | 239 | 698 | 1,515 |
| At first, after an erasure | 254 | 239 | 121 | 614 |
| With both changes, after background compaction | 543 | 101 | 121 | 764 |
| With both changes, after an erasure | 259 | 101 | 121 | 481 |

- **The index kept the codes of deleted memories.** A merge of all runs started after growth in bytes, and tombstones add few. A run now records the size of its
  range of the log, and that merge starts when compaction has removed `garbage_percent` of it. The rows and the index no longer do so at the same time.
- A row's fields are stored as differences without their leading zero bytes.

The log keeps a header of 112 B, the names, and on average half a skip with its map entries. Shorter headers for deletes and skips would save 60 B (computed),
at the price of a variable layout in every accessor. The index slot has no code, but must stay to defeat a late update. The row of the idempotency key goes after two
hours; dropping it with the retention would let a retried delete remove a concurrent put. The id alone, in the log and the index, takes 64 B of the target's 100 B.

## What remains

| 400,000 memories, on one machine | Mean / peak | Log | Rows | Index | Write amplification |
|---|---|---|---|---|---|
| Before those two changes | 2.25 / 2.64 | 1.54 | 0.22 | 0.49 | 6.2 |
| With them | 2.07 / 2.46 | 1.51 | 0.10 | 0.45 | 6.1 |
| Also a budget of 10% | 2.01 / 2.35 | 1.45 | 0.10 | 0.46 | 9.3 |

**The peaks miss the target.** A merge of the whole index holds a second copy, 0.33 of the live data, which is nearly the whole distance
from the mean to the peak. Index runs that are divided by assistant and merged one part at a time would leave a peak of about 2.05 (computed). That changes the
rule that a run's name is its log range, on which recovery rests, and was not built.
