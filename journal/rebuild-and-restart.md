# Rebuild and restart

## Problem

A lost index must be rebuilt at 500,000 vectors a second with exact answers throughout, a crash must cost time in proportion
to the unflushed tail, and past restarts must cost nothing. The setup is that of `catch-up.md`. The replica's files are
dropped from the page cache before each start. Each figure is one run.

## Rebuild

| Build | Entries | Entries/s | CPU µs per entry | Read / written MB/s | Search p99 ms |
|---|---|---|---|---|---|
| Cached reads, one run per segment, eager merges | 3.0 million | 820,000 | 6.1 | 1,588 / 1,050 | 22 |
| Direct reads of 8 MiB, runs of several segments, deferred merges | 3.0 million | 883,000 | 4.7 | 1,967 / 506 | 106 |
| The same, with each read split into 512 KiB | 10.5 million | 616,000 | 7.5 | 1,523 / 369 | 23 |

The first design already met the target at 3 million, but it wrote the index twice, and each further merge level would
add to that. With runs of up to 1 GiB of log and deferred merges it is written once. These two changes and the direct reads
were measured only together.

Large direct reads reach 89% of the disk's 2.2 GB/s, but searches on the rebuilding replica read single entries from the same
device, and their p99 rose fivefold. With split reads it was back at 23 ms, so they were chosen. That row also differs in size
and machine, so the cost of splitting in throughput is not isolated.

## Rebuild under a RAM limit

With 320 B per memory the target was missed at first.

| Entries | Limit, MiB | Merges | Entries/s | Read / written MB/s | Search p99 ms |
|---|---|---|---|---|---|
| 1.1 million | 401 | | 363,000 | 1,130 / 458 | 62 |
| 10.3 million | 3,148 | | 395,000 | 1,511 / 578 | 48 |
| 10 million, another machine | 3,148 | All threads from 30 runs on, as above | 326,000, 337,000 | 1,315 / 457 | 54 |
| Alternating with those | 3,148 | Only with 20 idle runs, so wider | 320,000, 383,000 | 1,328 / 430 | 52 |

The disk is saturated, but the log is only 21 GB of its 54 GB of traffic. A piece must fit the RAM, so there are 150 runs to merge, and the
merges read from the device. Searches of assistants that are not rebuilt yet read each entry separately, about 10 GB (computed as the remainder). The guess
that narrow merges were the cause was not confirmed, so nothing was changed. At full size a piece has 1 GiB, and 30 million vectors make 56 runs.

## Merging after the rebuild

A run never costs a search more than the gap that it replaces, so index merges now wait for the last piece. One run each, on one machine:

| 1.06 million entries, 401 MiB | Entries/s | First search, ms | Search p99 until merged, ms |
|---|---|---|---|
| All changes | 541,000 | 30 | 96 |
| Merges not deferred | 314,000 | 41 | 154 |
| Runs written through the page cache | 438,000 | 29 | 410 |
| A search reads adjacent entries separately | 589,000 | 53 | 194 |

With 10 million entries the rate was 701,000 and 742,000. With 6 million, the search p99 during the rebuild fell from 249 to 32 ms.
Reads of 256 KiB (`experiments/rebuild-and-restart`) gave 22 ms at 533,000 instead of 604,000 a second, and were rejected.

**The merges afterwards were then the worst phase**, with a p99 of 70 to 159 ms over both phases. Two merge threads instead of four gave 137 ms,
direct reads of the inputs 61 and 111 ms, and both together 28 ms, twice. Both were kept; the merges take half as long again.

**The rate depends on how the memories were written.** Five rebuilds of one cluster fell from 615,000 to 347,000 a second while the main job
added single writes, which also biases the comparisons above against the later runs. Until the rebuild ends, a search reads each
such entry separately. With 1 million memories that were all written singly, the rate is 319,000 (311,000 without these changes), 373,000 with
eight threads instead of five, and 674,000 with almost no searches. Sending searches to other replicas during a rebuild was not tried.

Four later runs, with a client that also moves excess requests between replicas, gave 104,000 and 259,000 at 1 million entries, and 168,000 and 473,000 at 10 million.
The host withheld 250 to 1,200 CPU-seconds in each, and searches failed in three.
On a quiet host no request failed: two runs of d615760 with thin LTO and 1 million entries gave 454,000 and 470,000, below the target, with a search / write p99 of 52 / 50 and 29 / 41 ms.
Ten million were not repeated.

## Restart

| Entries | Unflushed MB | Start to ready, s | First search, ms |
|---|---|---|---|
| 3.0 million | 183 | 0.37 | 3.3 |
| 10.5 million | 111 | 0.66 | 3.3 |

Nothing was changed. The time has a part that grows with the data, since every segment is opened and every run's directory
and filter are read. Even if all of it grew, 400 million entries would take 25 s (extrapolated).

Those logs were never compacted. A compacted segment has a map in two copies, and a start read both twice, decoded one and
encoded it again: tens of gigabytes at full size. It now reads one copy, which is stored as it is in memory, and leaves the other to the scrub.
After 6.5 million writes to 4 million memories, a start took 0.17 s. The earlier code was not timed in that state.

## Many restarts

Real restarts are too slow for this, so `many-restarts` appends one entry for each invented origin to a stopped replica's log.
Three replicas ran on tmpfs at 21,000 operations a second. Another benchmark shared the machine, so latency is not reported.

| Origins | Token B | Response B | Idle link B/s | Operations/s per core |
|---|---|---|---|---|
| 4 | 36 | 463 | 720 | 3,940 |
| 1,004 | 36 | 508 | 720 | 5,475 |
| 10,005 | 36 | 511 | 684 | 5,600 |

One cost does grow: a replica that lacks finished origins fetches about 500 of them a second, because it has a limited
number of streams and starts new ones at a tick. So 10,000 origins add 20 s to a refill, which is allowed 30 minutes.
