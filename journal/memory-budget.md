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
