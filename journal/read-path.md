# The read path

## Problem

With the framed transport, `search_memories` is the largest part of an operation: 60 of 221 µs on a busy machine. [request-cpu.md](request-cpu.md) estimated that one appendable object for each assistant could save 18 to 22 µs.
The code was also hard to follow. Reads were methods of `Replica`, and `WouldBlock` had seven meanings, which the server told apart by thread-local state in one loop of 75 lines.

## Structure

- `ReadPath` has all reads. `ReadEnvironment` lists the eight calls that they need from the replica, so it is visible that none takes the commit's lock.
- `RetryCause` replaces `WouldBlock`. `ReplicaCall` has one step for each cause, and `call_retries_total` counts them. In two short runs on tmpfs, about a fifth of the searches were repeated after a disk read, 0.5% moved to a thread for long work, and a single one for a contended lock.
- The memory meter, the deferred reads and the cancellation are still thread-local. An explicit argument would replace `ExecutionMode` in 87 files, and a call that passed the wrong one would silently be unmetered. That was not tried.

## Method

Two builds without LTO and with frame pointers ran at the same time on a shared 32-core virtual machine with a load average of about 50, with their data on tmpfs. `perf record -e cpu-clock -F 1999 -g` sampled 12 s of each.
The figures are inclusive µs per operation. Each change is in its own functions, so one pair of runs prices all of them. Two identical builds differed by up to 7% in total, so only the larger differences mean anything.

```sh
recallstore-bench run --replicas-per-region 1 --memories 100000 --rate 8000 --seconds 14 --warmup-seconds 16 --threads 3 --verify-one-in 50 --seed 7
```

The time goes to cache misses and not to instructions. Each search touches an assistant that this core has not seen for many milliseconds. A replica with 460 MiB for 600,000 memories on a real disk had the same profile, plus 10 µs for io_uring.

## Each change by itself

| Change | Functions | Before | After | Kept |
|---|---|---:|---:|---|
| A cached entry has its reference count beside its header. Lookups, first lines and remaining lines are three passes. | `find_entries` and `compute_cosine` | 11.4 | 6.9 | yes |
| A filter reads the summaries of a chunk of up to 3 KiB, and builds no column | `select_slots` | 10.8 | 8.4 | yes |
| A flag says that a chunk has no header-only winner | `find_header_only_winner` | 1.1 | under 0.5, and 0.8 in a later run | yes |
| Prefetch the state of a view's first eight chunks | `get_view_for` | 18.3 | 19.2, with the next row | no |
| Prefetch the ids of the first four steps of a binary search | `resolve_conflicts` | 3.9 | 3.1 | no; the previous row may explain it |
| All five | `search_memories` | 67.6 | 61.1 | |
| jemalloc trims a thread's cache after 16 MiB of allocations, and not after 64 KiB | The allocator's share of all CPU | 6.6% | 4.8% at 128 MiB | yes |

A second pair gave 8.3% against 6.1% for the allocator at 16 MiB. It costs RAM: the allocator's overhead rose from between 33 and 39 MiB to between 45 and 47 MiB for each replica, which the cache gives up.

On an idle machine, builds with thin LTO of the commits before and after the first three rows alternated four times, with six replicas at 20,000 a second.
They took 202, 173, 175 and 190 µs per operation before, and 173, 175, 170 and 176 after. The expected gain of 2% is within that noise.

**Other shapes of a view gain nothing.** These ran at once on an overloaded machine, so each is given as the cost of finding and filtering the view, divided by that of scoring, which none of them changes.

| Variant | Ratio |
|---|---:|
| Merge a segment with the smaller ones if it is at most twice their size (kept) | 1.73 |
| At most eight times their size, which leaves fewer segments | 1.79 |
| Merge only above six segments | 1.65, and the scan of the codes rose by a sixth |
| Read summaries up to 10 KiB | 1.48, but scoring rose by a third, as did the whole process |

## What stands in the way

| Part of a search | µs of 221 | Why |
|---|---:|---|
| Entries: lookups and exact scores | 15 | About 22 entries of 1.85 KB come from DRAM. |
| Codes | 7 | The same holds for 384 B of each matching memory. |
| Advancing the view | 15 | Finding the new records takes 2, comparing their ids with the view 4, and building and merging chunks 5. |
| Filters | 9 | Building columns takes 3. |
| The table of assistants, the query, the snapshot and the token | 14 | No part takes over 2. |

An appendable object would still find the new records, compare their ids and evaluate the filter on them. It could save only the building of chunks and columns, which is 8 µs or 3.6%, and lists, counts, exports and keyword searches would all need a second kind of input.
So the estimate of 18 to 22 µs was wrong, and it was not built.

## Wrong guesses

- The reference count of a cached entry looked like the whole cost, at 5.4 µs. A quarter of that moved to the cosine, which now waits for the same prefetches.
- Prefetching a view's chunks cost 2 µs, and saved about as much in the functions that use them.
