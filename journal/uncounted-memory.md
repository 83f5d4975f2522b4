# What the uncounted memory is

## Problem

On twelve machines with 1,317 MiB, the parts `allocator` and `other` took 208 MiB at the normal load and 395 under overload. The cache gets what they leave.
Those two are the measured resident memory less all counters, so jemalloc's statistics and its heap profiler had to say what they are.

```sh
cargo build --release -p recallstore --features tikv-jemallocator/profiling
_RJEM_MALLOC_CONF=prof:true,lg_prof_sample:20,lg_prof_interval:31,stats_interval:4000000000 recallstore serve ...
python3 -m tools.peak steady-state --memories 1700000 --memory-limit-mb 1317 --tuning worker_threads=8 --steps 70000x170
```

**The first profile misled.** A sample for each 128 KiB gives each sampled object pages of its own, which doubled the fragmentation. The figures below are from one run with a sample for each MiB, after the first change.

| MiB of 1,317 | Normal load, the cache nearly full | A quota of 1.2 cores, for 35 s | What it is |
|---|---|---|---|
| `allocator` | 54 to 69 | 81 to 119 | |
| Its metadata | 33 | 33 | A cached entry takes 2 KiB, and a slab holds two, so 120,000 slabs have a descriptor each. |
| The threads' caches | 13 | 14 | They had 28 before. |
| Holes in slabs | Few | About 40 | An eviction frees a page only with both of its entries. |
| Free pages | 5 to 25 | 7 to 33 | They are released above a fiftieth of the limit. |
| `other` | 27 to 34 | 33 to 81 | Messages in transit, the buffers of a flush, a merge and a compaction, and waiting requests |
| The cache | 954 | 843 to 900 | |

In a smaller run past saturation, the largest part of `other` was 1,500 waiting requests of about 10 KB each, and then the connections' buffers. So a peak of `other` costs the cache twice: once itself, and once as holes.

## Changes

| Change | Its own gain |
|---|---|
| No padding page for large allocations, and at most 32 or 8 objects of each size above 1 KiB in a thread's cache | `allocator` 62 instead of 80 MiB, and its peak 68 instead of 111, on two replicas with 800 MiB in one run. Its CPU cost was not measured. |
| A connection's write buffers return to 8 KiB after a small batch. | 4.7 MiB less for about 165 mostly idle connections, on two replicas of each build |
| Above the critical size, only that excess is evicted at once. | Not measured |
| A replica's own cgroup is not divided by the members on its host. | Three local replicas with 440 MiB each had got a third of that. |

Slabs of eight entries with a decay of 500 ms gave the cache 7 MiB more in that run. They were rejected, because an eviction would free even fewer pages.

## What remains

- At the normal load, both parts together are 7% of the limit in this run. Its cache had only just filled; evictions add holes over time.
- **Under overload they reach 14%, so the aim of a tenth is missed,** although the cache keeps 88%. With 280 MiB they are 12% and 23%, and the cache keeps 81 to 85%.
- An entry of about 1,850 bytes takes 2,048. The cache counts that, but a slab of its own would hold a tenth more entries, and need no metadata.
