# The reads, the conflict search and the memory of a heal or refill

All local runs used builds without LTO on a machine with 32 cores and a load average near 200, with one shared disk. So they show bytes, reads and CPU time, and their durations are only rough.

## A refill's source read five times what it sent

During a growth on twelve machines, a source read 500 to 600 MB/s more from its disk to send 100 MB/s more, and 2.5% of the operations were refused.
Each origin has its own stream, and each stream reads the frames of all origins, because the log interleaves them. That is one pass over the disk only while the streams are within the page cache of each other, and nothing kept them there.

| Design | Why not |
|---|---|
| One stream for all origins | It changes the protocol, whose credit, sources and stall detection are per origin. |
| Extents that end at each gap | They need up to 16 times the memory, and do not help a log of small commits. |
| Serve the last stream first | It aligns the streams only while the disk is the limit, so the disk would stay saturated. |
| **Delay a stream that leads another of its link by over 8 MiB.** | Chosen, and the only one that was built. |

A delayed stream still reads every 100 ms, so its receiver detects no stall. One that is nearer to the log's end than to the last stream is not delayed, because writes may wait for its copy. Links do not delay each other.

```sh
recallstore-bench restart --lose disk --memories 300000 --load-batch-size 20 --rate 500 --warmup-seconds 1 --threads 4 \
    --verify-one-in 10 --seed 7 --memory-limit-mb 160 --other-regions-directory /dev/shm
```

| Six origins, one source; three alternating runs | Before | Aligned streams |
|---|---|---|
| Bytes read for each byte sent | 2.84; 2.85; 2.78 | 1.20; 1.31; 1.22 |
| CPU of the ship threads, s | 2.5; 3.0; 2.6 | 1.8; 1.7; 1.8 |
| Seconds, under a varying load | 11.5; 15.9; 15.2 | 9.9; 6.6; 11.9 |

The reads are the source's `device_read_bytes_total{cause="replication"}`. The second column includes the next change. With four origins and 300 MiB, the old build read only 1.5 times what it sent, so the excess grows with the origins and with a smaller page cache.

## A relay read 1.7 times the backlog

**The guess that the smaller regional window caused this was wrong, or at least incomplete.** The reads have two causes.

- A relay commits the origins that it fetches first, so its neighbor was about 100 MB behind within three seconds. The cache of recent frames has 9.5 MiB, or 30 ms of a catch-up, so nearly every frame is read again.
  Only slowing the faster replica would avoid that, and a slow replica must delay only itself. In 0.4.0 the link was the limit, so the neighbor probably kept up.
- After each extent, the relay prefetched the next 4 MiB of its log. A catch-up commits up to 8 MiB of one origin at a time, so those often belonged to another origin. It now prefetches the next four extents of its own origin.

| `catch-up` of 500,000 entries, two regions; one run each, both receivers | Before | Exact prefetch |
|---|---|---|
| Read for replication, MB | 786; 805 | 487; 428 |
| For each byte sent | 1.6; 1.4 | 0.86; 0.87 |

With both changes, three regions and 300,000 entries, the two builds ran at the same time, three times. Both receivers together read 1.06 to 1.11 times the backlog before, and 0.72 to 0.75 now.
They took 8.8, 3.9 and 3.3 s before, and 9.6, 3.8 and 3.5 now. With 600,000 entries the factor fell from 1.39 to 0.90. No answer was wrong, and the digests were equal.

## The conflict worker

In the first run on twelve machines, each receiver's worker took 1.1 to 2.1 s after a heal, and each sender's 0.9 to 3.4 s, with 7,000 to 19,000 device reads and no conflict. One receiver's background threads took about 28 s more than usual, merges included.
The worker read the entry of each put or delete that followed another origin's version, because only the row of an update had its parent. Every row now has its first parent. That adds about 11 bytes to the row of such a put or delete, and nothing to RAM.

| Two replicas after a pause of 55 s at 8,000 operations a second; both builds at once | Before | With the parent |
|---|---|---|
| The worker's read calls | 7,600; 7,700 | 1,900; 1,600 |
| Its CPU, ms | 114; 138 | 101; 100 |

The page cache served those reads, so the CPU shows little of the gain. The worker had 7 to 9% of the background threads' CPU in this catch-up, and about 13% in another run of the new build, in which it read the device.
After backlogs of 500,000 to 600,000 adds it had 3 to 6% of the replica's CPU with either build. **What remains follows the backlog, and not the concurrent writes:** one scan of its rows, at 0.5 to 2 µs for each entry.

A list of conflicts still scans the rows for one retention after a start. Filling the index at each start would make every start pay for that scan, so it was not built.

## Memory

The "uncounted" memory of the twelve machines, 208 MiB at the peak and 395 under overload, is the sum of the parts `allocator` and `other`. The same run's samples divide it:

| MiB of 1,317: median / greatest of all replicas | At 85,000 a second | Heal | Overload |
|---|---|---|---|
| `allocator` | 113 / 161 | 130 / 207 | 166 / 452 |
| `other` | 52 / 91 | 52 / 149 | 164 / 358 |
| The cache, median | 863 | 796 | 596 |

So the cache kept over 80% through the heal, and not through the overload. Of the 267 MiB that it lost by then, about 75 went to the tombstones of ten more minutes.

Two local replicas with 680 MiB and a budget of 610 held 600,000 memories, and were offered 6,000 and then 80,000 operations a second. jemalloc's statistics came from `_RJEM_MALLOC_CONF=stats_interval:2000000000`.
**The largest part was the threads' caches, and not fragmentation as guessed.** Allocations above 8 KiB were under 1% of all, but over half of those caches. `tcache_max:8192` excludes them.
In one pair of profiles at 10,000 operations a second, the allocator's share of the CPU rose from 4.5 to 4.9%. Six pairs of runs were too noisy to confirm that: the operations per core changed by -13 to +21%, with a median of -1%.

| MiB, at 6,000 a second / under overload; one run each | Before | With `tcache_max` |
|---|---|---|
| The threads' caches | 33 to 37 / 42 to 55 | 15 to 17 / 17 to 19 |
| Fragmentation | 16 to 21 / 27 to 38 | 13 to 18 / 24 to 37 |
| Metadata | 20 / 21 | 17 / 18 |
| `allocator`, median of each replica | 93 and 84 / 111 and 109 | 61 and 69 / 86 and 92 |
| `other`, greatest | 40 / 71 | 39 / 65 |
| The least capacity of the cache, of at most 407 | 399 / 365 | 407 / 390 |

In a heal with those limits, the capacity stayed above 358 MiB with either build. That overstates the share, because the fixed budget left about 70 MiB unused before the heal.
`other` reached 105 and 135 MiB for a few seconds, when the deferred merges and the conflict search began. That is a tenth of the 1,317 MiB for which this budget is meant.

## What remains

- A receiver that pulls from two sources makes each read its whole log, so a growth should still read about twice what it sends. Shipping is not paced by the source's load. Neither change has run on separate machines.
- With `memory_budget_mb = 256`, [most heals open no stripes](independent-test-of-frames-and-writes.md). That was not examined.
- `other` exceeds a tenth of the limit under overload, and briefly after a heal. Its peaks correlate with the merges' CPU (0.45 to 0.65). The buffers of merges and requests have no counter, and were not measured apart.
- The [W5 failure of seed 8000041](commit-pacing.md#what-remains) is still not diagnosed. The 1,500 seeds from 8,100,000 all passed at c132fc43, in a build without debug assertions.
  Two of them first exceeded the wall-clock timeout at the lowest CPU priority. The simulator's logs are too small to delay a stream, so only unit tests and the runs above cover that.
