# An index rebuild of long texts took over twice the memory budget

## Symptom

With 1,500 texts of 60 KB and `memory_budget_mb = 64`, a rebuild peaked at 147 MiB of anonymous memory, where 0.4.0 took about 40. Every upgrade from 0.4.0 rebuilds the index.
An [earlier measurement](keyword-search-exceeded-memory-budget.md) found 58 to 67 MiB against 20 to 27, and blamed a search for the higher peaks. Here they occurred without one.

## Cause

`rebuild_piece_bytes` is 1/16 of the budget, but a piece has at least one segment, which is 1/8 of a budget of up to 1 GiB. Up to eight threads each hold one piece's memtable.
Since keyword search, a memtable holds its texts, so for long texts it is as large as its piece. Eight of them took the whole budget, and no part of the memory metrics counted them.

## Options

| Option | Verdict |
|---|---|
| Tokenize before the memtable | Not built. The terms of a Chinese text are four times as large as the text. |
| End a run inside a segment when its memtable is full | Not built. It would keep all threads busy, but makes more runs, and their boundaries would have to be checked against compaction. It is the next step if the time below matters. |
| Fewer threads for all data | Not built. It would also slow the rebuild of short texts, whose memtables are far smaller than their log. |
| Reserve each piece's estimated memtable within a third of the budget | Chosen. |

## Fix

`RebuildMemory` admits a piece if its estimate fits in `rebuild_memory_bytes`, or if no other piece is in progress. The estimate is the piece's stored size times the ratio that the latest piece had, which starts at 1. The real size replaces it once the piece has been read.
The reservations count in the part `memtables`. Where the log changes from short to long texts, the pieces that are admitted with the old ratio can exceed the bound.

The table has the peak of `RssAnon`, sampled every 10 ms, and the time from the start without an index to the end of the rebuild. The budget was 64 MiB, and the machine had 32 cores and other load.
The builds ran at the same time, one to three times each. The one of 0.4.0 is a release build and the others are development builds, so only the last two columns' times are comparable. "Before" also lacks the fix of the keyword search.

| Data | 0.4.0 | Before | After |
|---|---|---|---|
| 1,500 Latin texts of 60 KB | 40 MiB | 147 MiB, 0.5 s | 64 to 71 MiB, 0.9 to 1.1 s |
| The same with a vector search | 36 MiB | 152 MiB | 86 MiB |
| The same with a keyword search | | | 75 MiB |
| 1,500 Chinese texts of 60 KB | 43 MiB | 146 MiB, 1.1 s | 59 to 79 MiB, 4.1 to 4.4 s |
| The same with a vector search | 43 MiB | 149 MiB | 76 MiB |
| The same with a keyword search | | | 76 MiB |
| 120,000 texts of 175 B, 384 dimensions | 86 to 94 MiB | 95 to 108 MiB, 0.3 to 0.4 s | 85 to 97 MiB, 0.4 to 0.5 s |

The cost is time: two threads tokenize long texts instead of eight, so their rebuild takes two to four times as long. From a budget of 2 GiB, five threads fit (computed).
The peaks still exceed the budget, as that of short texts did in 0.4.0. What the rest consists of was not examined.

Later, each piece also reserved 6 MiB for its buffers, and those became smaller. With 60,000 short texts, three peaks were then 65 to 68 MiB: 39 of memtables and reservations, and 24 to 28 of the allocator's free pages.
Only two such pieces now fit a budget of 64 MiB. The time of that rebuild, and the long texts, were not measured again.

## The allocator's free pages

Free pages were released only near the machine's or the cgroup's limit, never for the budget. During a rebuild they now go once they exceed 1/32 of the budget, which is checked every 20 ms.

| 60,000 short texts, a budget of 64 MiB, builds without LTO | Peak of `RssAnon`, MiB |
|---|---|
| Before; four runs | 71 to 77 |
| Released above 1/8 of the budget; six runs | 63 to 67 |
| **Above 1/32;** fourteen runs | 60 to 64.4 |
| `dirty_decay_ms:0`, which keeps no free page; two runs | 56 |

The rest is one piece of 39 MiB, and 11 MiB of the allocator's metadata and holes. That piece is a single segment, which the test writes with a larger budget. Only ending a run inside a segment would bound it.
One of the fourteen runs still exceeded the budget, so the test remains an expected failure. The time of a rebuild was not compared.

The test is `concurrent_pieces_stay_within_max_bytes`.
