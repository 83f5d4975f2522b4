# The cost of compaction and merges under endless churn

## Problem

With a constant number of live memories, the CPU of compaction and merges rose with every turnover of the data. The target is 25 µs per applied write on a small store.
Tombstones still stay forever, so disk and RAM still grow. This entry is about the CPU that they cost meanwhile.

## Method

`tools.peak steady-state` with 150,000 memories, 8,500 writes a second and a history retention of 36 s, so a turnover takes 44 s. The rows of idempotency keys kept their two hours, and so never expired.
All nine runs below ran at the same time on an otherwise idle machine with 32 cores, which they nearly filled. Each is one run, of a build without LTO. All 18,800 verified answers were right.
The new builds also have the other changes of this release, among them the keyword terms, which make the index about a tenth larger.

Earlier attempts on a machine with a load average of 70 to 180 gave nothing usable. The write rate collapsed, and passes that start by time then cost more for each write.

## The curves

On a disk, with a memory limit of 218 MiB and 20,500 searches a second. CPU is that of the compaction and merge threads. RAM is that of the segment maps and row filters.

| Turnover | 0.4.0: µs per write | MB of disk | MiB of RAM | Now: µs per write | MB of disk | MiB of RAM |
|---|---|---|---|---|---|---|
| 1 | 8.5 | 656 | 1.2 | 6.3 | 678 | 1.3 |
| 2 | 20.0 | 1,027 | 3.8 | 12.4 | 1,044 | 3.7 |
| 3 | 31.0 | 1,144 | 7.5 | 12.7 | 1,193 | 7.8 |
| 4 | 36.7 | 1,239 | 11.0 | 22.2 | 1,284 | 11.7 |
| 5 | 49.7 | 1,344 | 14.6 | 18.3 | 1,368 | 14.8 |
| 6 | 61.0 | 1,443 | 17.8 | 21.1 | 1,443 | 18.3 |
| 7 | 62.1 | 1,537 | 20.8 | 18.5 | 1,549 | 21.9 |
| 8 | 75.0 | 1,636 | 23.9 | 29.5 | 1,660 | 25.4 |
| 9 | 77.7 | 1,728 | 27.0 | 21.9 | 1,737 | 28.5 |
| 10 | 80.1 | 1,814 | 29.8 | 37.2 | 1,831 | 31.4 |

**The target is met up to seven turnovers, and missed after that:** the mean of the last three is 29.5 µs, against 77.6. A merge of all runs now falls in only some turnovers, which makes the curve uneven.
The whole replica took 115 µs per write in those three, against 157.

## Each change by itself

On tmpfs, with the same memory budget of 61 MiB and 1,500 searches a second. CPU is compaction plus merges, in µs per write.

| Build | Turnovers 3 to 4 | 5 to 7 | 8 to 10 | KB written per write, 5 to 7 | MB of disk, 5 to 7 |
|---|---|---|---|---|---|
| 0.4.0 | 18.1 + 12.6 | 33.1 + 19.8 | 47.8 + 22.7 | 5.2 | 1,431 |
| [Sections](row-run-sections.md) | 14.6 + 9.0 | 19.3 + 12.1 | 25.5 + 12.0 | 5.2 | 1,436 |
| Also: the scan ignores a lower version that is already compacted | 12.3 + 9.4 | 15.9 + 10.7 | 21.2 + 11.6 | 5.1 | 1,426 |
| Those two, and passes half as often | 8.6 + 10.3 | 10.6 + 11.1 | 13.4 + 12.0 | 5.1 | 1,427 |
| Those two, and all runs merged at 50% of garbage instead of 20% | 14.2 + 8.1 | 17.9 + 7.2 | 23.9 + 10.4 | 4.3 | 1,450 |
| Those two, and a plan of 1/8 of the budget instead of 1/32 | 11.8 + 8.2 | 12.9 + 11.3 | 16.7 + 13.2 | 5.2 | 1,433 |
| **All but the larger plan** | 9.0 + 8.5 | 11.0 + 6.7 | 15.4 + 11.7 | 4.3 | 1,438 |

- Passes start by the log's growth and by time, and both thresholds had to double. With a short retention, the timer is what starts them.
- Rarer merges of all runs gain little CPU, since the scan then meets more obsolete rows. They were kept because the replica writes a sixth less. The index is up to a fifth larger for it.
- The larger plan saves 2 to 3 µs by avoiding repeated scans, but would take 57 MiB more from the cache of a replica with 1,317 MiB. It was rejected (`experiments/steady-state-cost`).
  Half of a plan's entry is the superseder's incarnation, so an index into a table of origins would double the plan's capacity for free. That was not built.

## What stands in the way

The expectation was that the cost would level off, because the interval between passes grows with the stored bytes. It does not in this benchmark, whose passes start every 18 s by time and read every tombstone.
Merges rewrite every tombstone in the rows and in the index, and every idempotency key. Only [dropping tombstones](tombstone-horizon.md) makes the curves flat.
