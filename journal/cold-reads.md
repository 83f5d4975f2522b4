# Reading uncached log entries

## Problem

A log entry takes 1.85 KB and the RAM target is 320 B per memory, so most searches read 12 to 17 scattered entries from disk.
The first version tried an `RWF_NOWAIT` read (the probe). When that failed, it handed the request to a blocking thread, which called
`fadvise(WILLNEED)` for each entry and then `pread`. The CPU target for a whole search of 100 memories is 35 µs.

## Method

```sh
cd experiments/cold-reads && cargo run --release -- cold.bin 1 8
```

Each variant runs 800 searches on an uncached 1 GiB file, in a closed loop, and checks both ends of every range. No page is read twice.
Variants alternate over three rounds after a warm-up round. The table has the median of three such runs, and in parentheses the worst
of the nine rounds. CPU is summed over the process's threads. Eviction is the CPU time to drop the pages with `fadvise(DONTNEED)`,
a stand-in for reclaim under a RAM limit. The machine is an otherwise idle 32-core AMD EPYC VM with Linux 6.18, ext4 and a virtio disk.

## Results

Microseconds per search. Only the rows that say so include a hand-off.

| One thread | CPU | Eviction | p50 | p99 |
|---|---|---|---|---|
| Sequential `pread` | 517 (593) | 16 | 1,042 | 1,546 (1,806) |
| **First version: probe, hand-off, `fadvise`, `pread`** | 219 (286) | 18 | 284 | 498 (632) |
| `fadvise`, `pread` | 131 (206) | 17 | 178 | 365 (467) |
| `mmap` | 844 (1,027) | 15 | 1,567 | 2,546 (3,382) |
| `mmap` with `madvise(WILLNEED)` | 164 (201) | 22 | 204 | 386 (455) |
| io_uring, buffered | 132 (166) | 16 | 242 | 400 (485) |
| io_uring, `O_DIRECT` | 75 (94) | 0 | 209 | 307 (485) |
| Hand-off, io_uring, `O_DIRECT` | 98 (121) | 0 | 257 | 376 (396) |
| One 250 KB read, buffered | 126 (146) | 45 | 210 | 407 (529) |
| One 250 KB read, `O_DIRECT` | 46 (60) | 0 | 146 | 223 (472) |

| Eight threads | CPU | Eviction | p50 | p99 |
|---|---|---|---|---|
| Sequential `pread` | 568 (662) | 19 | 2,359 | 3,426 (5,047) |
| **First version** | 328 (350) | 18 | 987 | 2,002 (2,476) |
| `fadvise`, `pread` | 314 (413) | 24 | 1,243 | 2,053 (2,290) |
| `mmap` | 926 (982) | 18 | 3,516 | 5,038 (5,725) |
| `mmap` with `madvise(WILLNEED)` | 406 (475) | 21 | 1,142 | 2,053 (2,357) |
| io_uring, buffered | 265 (300) | 24 | 1,037 | 2,229 (2,338) |
| io_uring, `O_DIRECT` | 168 (200) | 0 | 978 | 1,982 (2,018) |
| Hand-off, io_uring, `O_DIRECT` | 202 (208) | 0 | 972 | 2,123 (2,177) |
| One 250 KB read, buffered | 308 (367) | 49 | 888 | 1,351 (1,550) |
| One 250 KB read, `O_DIRECT` | 57 (61) | 0 | 578 | 891 (1,452) |

With eight threads, every batched variant of scattered reads takes about 1 ms. That implies a disk limit near 120,000 reads, or 8,000
cold searches, a second: enough for one replica's peak, but not for twelve replicas on one disk.

On a busy 2-core machine, one thread took 177 µs of CPU in the current way, 109 µs with direct io_uring and 58 µs with one direct
250 KB read. Every variant's p99 there was 5 ms or more, since threads waited for a core.

The host may cache the virtual disk: the last row implies 3.5 GB/s. Expect longer latencies on a physical disk, above all for 250 KB.

## Wrong guesses

- Fewer system calls were expected to save CPU. Buffered io_uring replaces about 29 calls with one, and saves nothing on one thread
  (132 against 131 µs). The gain comes from bypassing the page cache.
- The probe and the hand-off were thought to be small. Together they add 88 µs on one thread, whereas a hand-off alone adds 23 µs.
  With eight threads the difference is within the noise.
- The first direct variant with a hand-off kept the probe. It took 172 µs against the first version's 177 µs on the 2-core machine.
  Direct reads pay off only if the probe goes too.
- A contiguous read was expected to win in either mode. Through the page cache it costs as much as the scattered reads.

## What the microbenchmark recommended

1. Read the misses of an in-process entry cache as one io_uring batch with `O_DIRECT`, without a probe. With the hand-off kept and
   eviction counted, a cold search falls from 237 to 98 µs on one thread, and from 346 to 202 µs on eight.
2. Only clustering an assistant's entries comes near the target: 46 to 57 µs, plus a hand-off. 250 KB holds a mean assistant, so larger
   ones still need scattered reads. At 5,000 searches a second it needs 1.25 GB/s per replica.

## In the product

A non-blocking read that misses records itself and fails. The event loop submits all such reads to its io_uring, and repeats the request with
their results. The replica's code is the same in every mode, so the simulator still runs it. `cachestat` replaces the probe, because it
starts no I/O: data that is in the page cache is still read from there, and no rule has to choose a mode. Rows stay buffered, since nothing
else caches them. Threads take over after six rounds or any error, and where io_uring is refused.

Two replicas with 1 million memories and 416 MiB each, 7,000 operations a second, on a steady 32-core AVX2 machine. Two alternating runs:

| Misses are read by | Operations/s per core | Search p99, ms | Disk reads per search |
|---|---|---|---|
| Threads, buffered | 3,392, 3,442 | 4.7, 4.2 | 4.5 |
| The ring, buffered | 3,292, 3,346 | 5.3, 6.2 | 4.5 |
| **The ring, direct (chosen)** | 3,617, 3,854 | 5.0, 5.3 | 6.0 |
| The same with a budget of 290 MiB instead of 160 | 3,742, 3,799 | 299, 5.6 | 5.7 |

The gain is 9%, far less than the microbenchmark suggested. Saving the hand-off gained nothing by itself. Direct reads cost a third more
requests, probably because entries that were loaded together share pages. A disk that is short of IOPS is therefore better served by buffered reads.

**Beyond the disk's limit.** At 14,000 operations a second on a noisier machine, the device's queue stayed full, syncs starved, and cancelled
requests wasted their reads: 1,943 operations a second succeeded. With at most 12 requests reading at a time, 7,772 did, on another such
machine. Latency was still seconds, so a cold replica needs a disk with IOPS to spare.

Clustering an assistant's entries was not built. It needs a second copy of each vector or a log that is rewritten by assistant, and
neither fits the disk target.

**Ten million memories.** Two such replicas on one disk, directly after loading, read 126 KB per search and fell behind at 7,000 operations a second
(p99 5 s). With one on the disk, the first 15 s read twice as much as later periods, and had a p99 of 365 ms against 10 to 12 ms. Empty caches and
merges after the load are both candidates; they were not separated.

**Speculative candidates.** A search's first batch takes k candidates, plus up to 16 whose bound exceeds the estimated k-th score, so that
one round of reads usually suffices. The first version read 26 entries instead of 10 among identical vectors, so a batch now ends at an equal
bound. The gain was not measured by itself, nor was that of raising the caches from half of the budget to two thirds.

**The tail comes mostly from the device.** Beside the replica with 1 million memories, an independent process made one direct 4 KB read every 2 ms. While the replica read
29,000 to 34,000 times a second (220 to 240 MB/s), that read had a p50 of 0.2 to 0.3 ms and a p99 of 1.4 to 3.3 ms. A cold search waits for the slowest of several
reads in each of two or more rounds. Its p99 was 8.6, 10.8 and 20 ms, with huge pages still on. Views of over about 6,000 memories are loaded by a thread,
and 100,000 memories are 45 MB, which takes 24 ms at the disk's bandwidth.

A later run with 166 s of CPU steal refused a tenth of its searches, which looked like a regression. Alternating with the build from before the overload checks on a quiet host,
the p99 was 5.3 to 6.9 ms against 5.8 to 8.8 ms, with no refusal and equal CPU time.
