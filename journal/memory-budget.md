# Staying within 320 bytes of RAM per memory

## Problem

A replica must run in 96 MiB plus 320 B per memory, page cache included, also while it compacts, catches up and rebuilds.
The first `disk-use` runs under a cgroup limit, with 400,000 memories on a 32-core machine, ended within 20 s: replicas were
killed at limits of 256 MiB and even 640 MiB, with a budget of 128 MiB.

## Attempts

Each is one run. The figure is the greatest anonymous memory of one replica.

| Change | Result |
|---|---|
| None, on tmpfs without a limit; budget 128 MiB | 420 MiB |
| mimalloc's purge delay cut to 25 ms | 440 MiB |
| No purge delay | 260 MiB, but 23% more CPU, and a refill 40% slower |
| Two worker threads instead of eleven | 388 MiB |
| On disk with a limit of 400 MiB, budget 152: a thread that releases free memory above the budget (`experiments/memory-budget`) | Killed |
| jemalloc instead (`main-job-cost.md`) | One of two replicas killed; 367 MiB in the other |
| jemalloc, one pool of blocking threads, and cold reads from the event loops | 216 MiB |

**The first guess, free memory that waits for its purge, was only part of it.** Runs on tmpfs never wait for a read, so they hid the
rest. On disk, memory grew with the number of threads, by about 1 MiB each, and there were 260. A semaphore admitted 44 blocking
jobs, but each of eleven event loops had its own runtime, which kept its own idle threads. The pools now own their threads,
and a small budget gets fewer. The last row also has other changes, so the gain of this one alone was not measured.

## What followed the data

- **Segment maps.** Random overwrites leave a skip between any two live entries, so a map has two extents per memory: 48 B, or 19 GB
  at full size. An extent ends where the next one starts, and its form fits two bits of the position, so it now has 12 B instead of 24.
- **The audit** kept three copies of every assistant's name, and made two random reads per memory: over 60 s for 10 million
  memories even without a limit. It now reads the rows, the log and the index once each in file order, compares sums of hashes, and
  looks up about 10,000 entries as a request would. That takes 54 s under the limit.
- **Left as they are:** the run directories and filters, and the dead entries that a compaction pass lists. `docs/sizing.md` has
  their sizes, together under 40 B per memory. They are not subtracted from the caches, so far less RAM than 320 B per memory ends
  in a kill and not only in slow searches.

## Result

No replica was killed in these runs. Greatest anonymous memory, in MiB:

| Memories | Limit | Catch-up | Rebuild | Refill | Sustained overwrites |
|---|---|---|---|---|---|
| 400,000 | 218 | | | | 162 |
| 1 million | 401 | 173 | 243 | 89 | |
| 4 million | 1,317 | | | | 795 |
| 1 million, and 3 million assistants of one memory | 1,317 | | 899, with the audit after it | | |
| 10 million | 3,148 | 975 | 1,399 | 544 | |

## One limit, with a cache that shrinks

The fixed sizes above failed in two ways. Other parts grew beside a cache that did not shrink, and a search loaded its whole assistant before the cache could refuse it.
An assistant that the cache refused was loaded again by each search.

**The rest is measured, not summed.** A sum of counters would miss stacks, fragmentation and any structure that is added later, so it was not built. A thread reads the
anonymous resident memory every 20 ms, and sets the capacity to the cache's size plus the distance to a target. The counters only explain the total in the metrics.
Freed memory stays resident for about 2 s, so evicting the whole excess at each check would pay for it a hundred times. A small excess is therefore evicted over
100 checks. Beyond a quarter of the reserve, the allocator is purged, and what then remains is evicted at once.

**A large load makes room first.** The run directories give a view's size before any read. Above 2 MiB, the cache evicts before it loads. Views that are in use are not
evicted, since that would free nothing. `quick_cache` was replaced by a sharded table that evicts the least recently used of 16 samples. The hit rates were not compared.

**An assistant that does not fit is read in ranges of ids.** Each run holds an assistant's chunks in id order, so all ids up to the lowest last id of the loaded chunks
are complete. They form an ordinary view, and searches, lists, exports and audits visit these parts in turn. The cluster audit now compares sums of record hashes, which needs no lookup by id.

Four concurrent searches of one assistant with 200,000 memories, three times in a row. Each row is one run on a busy 32-core machine, and each answer was compared with a second replica's.

| Build | cgroup limit; `memory_budget_mb` | Greatest anonymous memory | First searches | Later searches |
|---|---|---|---|---|
| 0.2.0 | 157 MiB; 30 | **Killed** at 155 MiB | | |
| With parts | 157 MiB; 30 | 25 MiB | 131 to 223 ms | 92 to 183 ms |
| 0.2.0 | 300 MiB; 280 | 167 MiB | 172 to 276 ms | 99 to 223 ms |
| With parts; the view fits in the cache | 300 MiB; 280 | 123 MiB | 148 to 163 ms | 13 to 40 ms |

The last row gains from the division of the cache: index data now gets four fifths instead of half.

**Not done.** The cache of entries keeps its fixed fifth, and does not shrink. The resizing was not measured under sustained load.
