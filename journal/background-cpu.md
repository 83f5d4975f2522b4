# The CPU of compaction, merges and flushes

## Problem

On twelve machines, compaction and merges took 34 to 46 µs of each operation, and flushes and other workers 16 to 19, against a target of 160 for everything.
In `tools.peak steady-state` they took 27 to 28 µs per applied write on an idle machine, against a target of 25.

## Method

Both workloads have 8,500 writes a second, a disk and a memory limit, and builds without LTO. Old and new builds ran at the same time.

| Workload | Options | What it shows |
|---|---|---|
| Dropping | `--memories 150000 --memory-limit-mb 218`, with a history retention and a key lifetime of 4 s, and a tombstone retention of 22 s | A turnover takes 44 s. A purge rewrites most files every 10 s. |
| Retaining | `--memories 500000 --memory-limit-mb 400`, with a history retention of 13 s | Every tombstone and idempotency key stays, as in a run of ten minutes with the defaults. |

On a machine with a load average of 200 the write rate fell to a fifth, and passes that start by time then cost three times as much for each write. Those runs gave only the direction.

## The floor

With dropping, compaction and merges read 8 KB for each write (counted), and write about 6 KB (estimated from the sizes of the files). Each byte needs a checksum, one copy and its share of a direct transfer.
At an assumed 0.1, 0.1 and 0.2 ns for those, the floor is about 5 µs. With retaining, the garbage budget of 20% makes the log copy 2.1 bytes for each new one, and the runs are rewritten about four times. That moves about 11 KB, so its floor is about 4 µs.

The profiles were flat. With dropping, a third of compaction was the kernel, an eighth copying and clearing, and no function of ours had over 4%.

## Changes

| Step | Change | What the profile showed |
|---|---|---|
| 1 | Scans and staged files use buffers that are aligned like the file, and reuse them. | A log byte was cleared, read and copied three times, and an index byte five times. A thread was started for each write of 3 MB. They are now copied once or twice. |
| 1 | The rewriter's window is a queue that holds only what follows an open compacted range. | It was a tree of up to 4 MiB of copies. |
| 1 | `Dependencies` is a sorted array, a compacted range is encoded into one buffer, and ASCII fields skip the UTF-8 check. | Each dead entry made five allocations. |
| 1 | A scan looks a row's stored form up once. Timed passes read 1 MiB of rows a second instead of 4. | It did so up to five times. |
| 1 | The conflict worker remembers the last position of recent keys, and gives a write with an old timestamp a window of the later entries only. | Every row after a flush needed a lookup, and every slightly late one a lookup in all runs. |
| 2 | Large row runs are merged and scanned without the page cache, four pages are decoded at a time, and the filter's cache misses overlap. | Row merges were 26% of all background work with retaining, much of it allocating and reclaiming pages. |
| 2 | A plan takes 9 bytes for a dead entry instead of 21. | At the peak, the garbage of one pass just exceeded the plan (computed), which repeats the scan. |

The changes of one step were not timed apart. Step 1, on an otherwise idle machine with 32 cores that six runs nearly filled:

| µs per write | Before | After step 1 |
|---|---|---|
| Dropping, turnovers 3 to 5: compaction and merges, two runs | 32.0 / 32.3 | 21.7 / 23.5 |
| The conflict worker | 2.7 / 2.6 | 1.7 / 1.7 |
| Flushes | 4.0 / 3.9 | 3.9 / 3.9 |
| The whole replica | 120 / 117 | 95 / 103 |
| Retaining, seconds 90 to 225: compaction and merges, one run | 17.4 | 15.5 |

Step 2 ran beside step 1 only on the loaded machine, with retaining. Seconds 90 to 180 took 11.8 µs against 14.1, but the following 45 s took 17.4 against 6.6, because a pass fell into them. On two idle machines of one type, seconds 90 to 225 took 15.5 µs without it and 13.3 with it, in one run each.

## The final curves

Five runs shared an otherwise idle machine with 32 cores, and all 47,010 verified answers were right. Release 0.4.0 ran once, with the same history retention, and the new build twice with dropping.
CPU is that of compaction and merges per write. RAM is that of the segment maps and row filters.

| Turnover | 0.4.0: µs | MB of disk | MiB of RAM | Now: µs | MB of disk | MiB of RAM | µs of the whole replica, 0.4.0 and now |
|---|---|---|---|---|---|---|---|
| 1 | 34.4 | 550 | 2.5 | 13.7 / 13.9 | 538 / 536 | 1.5 / 1.6 | 133, 90 / 88 |
| 2 | 44.1 | 664 | 6.2 | 21.0 / 20.8 | 602 / 593 | 2.7 / 2.7 | 149, 93 / 96 |
| 3 | 50.6 | 767 | 9.5 | 21.5 / 21.6 | 606 / 619 | 2.9 / 3.0 | 149, 93 / 92 |
| 4 | 51.6 | 873 | 12.7 | 22.2 / 19.8 | 607 / 623 | 3.0 / 3.3 | 150, 90 / 87 |
| 5 | 49.6 | 971 | 15.9 | 22.7 / 22.0 | 622 / 623 | 3.3 / 3.3 | 144, 94 / 97 |
| 6 | 59.7 | 1,085 | 19.1 | 21.6 / 22.8 | 620 / 614 | 3.2 / 3.1 | 153, 98 / 95 |
| 7 | 58.5 | 1,194 | 22.2 | 21.3 / 21.8 | 624 / 622 | 3.4 / 3.3 | 155, 91 / 91 |
| 8 | 63.2 | 1,295 | 25.3 | 21.4 / 20.4 | 619 / 616 | 3.3 / 3.2 | 159, 91 / 93 |
| 9 | 71.0 | 1,403 | 28.6 | 21.6 / 22.0 | 624 / 625 | 3.3 / 3.3 | 174, 96 / 90 |
| 10 | 62.3 | 1,502 | 31.6 | 22.1 / 21.6 | 617 / 613 | 3.3 / 3.2 | 167, 92 / 91 |

- From turnover 3 to 10, the disk changes by +2 and -1%, and the whole replica's CPU by -1%.
- **The maps and filters grow by 15 and 9%,** which misses the goal of 10% in one run. They are flat from turnover 5 on, and [the cause](id-memory.md) is the bulk load.
- The process's anonymous memory went from 133 to 142 MiB, and from 136 to 157. Its cache takes what the limit leaves, and the process levels off at about 160 MiB in other runs. The parts were not recorded in these two.
- With retaining, seconds 90 to 450 took 14.3 µs against 47.0 in 0.4.0. The worst 45 s took 20.1 and 53.7. At 1.55 million tombstones, the maps and filters had 21 MiB against 34.

The first search of an assistant with 100 live memories and 100,000 retained tombstones took 1.2 and 1.8 ms after a purge and a restart, and that of one without tombstones 1.5 and 1.8 ms.
In a third round on that loaded machine they took 27 and 34 ms. Release 0.4.0 took 26 to 33 ms against 1.3 to 7.3.

## What stands in the way

- The cost is still three to four times the floor. With retaining, the parts before step 2 were: flushes 28%, row merges 26%, index merges 17%, the scan for garbage 15% and rewrites of the log 12%.
- **Flushes are unchanged at 4 µs.** A third of that advances cached views, and a tenth turns texts into terms. Both are work that requests would do otherwise.
- Half of the rows are those of idempotency keys, which every merge rewrites for two hours.
- Direct transfers pin 4 KiB pages, and a request has at most 254 of them. Buffers in huge pages were not tried, because small budgets disable those.
- Rarer purges would halve the cost with dropping, but a tombstone waits for three of them, and would stay far longer than twice its retention.
- One thread compacts, and it waits for each read. Nothing slows the writes when it falls behind, as it did on a machine that lost much of its time to its host. That replica's disk filled, and it recovered when the load ended.
