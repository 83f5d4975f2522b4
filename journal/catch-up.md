# Catch-up after a partition

## Problem

A 30-minute partition leaves 45 million entries, and the target is 750,000 a second on the receiver. An entry costs the
receiver's disk 1.87 KB of log and 0.7 KB of index and rows, so that rate needs 1.9 GB/s of writes before any merge.

## Method

`recallstore-bench catch-up` on a 32-core machine, with 3 regions of one replica and the main job at 21,000 operations a
second. The two senders keep their data on tmpfs, so the receiver has the disk alone. `dd` with direct I/O writes that disk at
1.9 GB/s. The backlog is written in batches. Each figure below is one run with 3 million entries, unless it says otherwise.

## The cost of the page cache

One thread wrote 1 GiB in groups of 8 MiB, each followed by `fdatasync`:

| Mode | GB/s | CPU seconds per GB |
|---|---|---|
| Cached, into memory that the VM had never used | 0.32 | 2.79 |
| Cached, into reused memory (groups of 32 MiB) | 2.77 | 0.19 |
| Cached, dropping the pages after each sync | 2.95 | 0.17 |
| Cached, starting write-back after each MiB | 3.52 | 0.22 |
| Both | 3.80 | 0.18 |
| Direct I/O, including a copy into an aligned buffer | 4.40 | 0.07 |

The host absorbs a burst of this size, so the rates exceed what the disk sustains. Direct I/O was chosen: it costs the least
CPU, and a backlog then evicts nothing that searches use. It applies only while a replica lacks more than 100,000 entries,
because new writes are likely to be read soon.

## Attempts

The first series removed one change at a time from a build with direct I/O, deferred merges and a larger window.

| Build | Entries/s | Receiver CPU µs per entry | That change alone |
|---|---|---|---|
| All three changes | 558,000 | 5.8 | |
| Log through the page cache | 492,000 | 5.8 | direct I/O gains 13% |
| Flushes through the page cache | 482,000 | 6.1 | direct I/O gains 16% |
| Merges and compaction passes not deferred | 459,000 | 7.0 | deferring gains 22% |
| Commits of 32 MiB instead of 8 | 593,000 | 5.1 | gains 6%. Rejected: the slowest local write rose from 39 to 70 ms |

The commit thread was then busy half of the time and waited for the disk during the rest, and the flush thread was similar.
Readers ignore tail entries beyond their snapshot, so a group can be applied on a second thread while it is written. A flush
now writes its two runs concurrently too. The second series ran on another machine of the same type:

| Build | Entries/s | CPU µs per entry | Written MB/s |
|---|---|---|---|
| No change | 406,000 | 6.5 | 1,367 |
| All changes | 679,000 | 5.3 | 1,750 |

The overlap therefore gains about 22%, but that compares two machines.

**A wrong reading.** The first run without changes gave 180,000 entries a second, which suggested a threefold gain. It was also
the first run on its machine, and 73% of the commit thread went to copying into pages that the VM had never touched.

Two changes rest on arithmetic, and their own gain was not measured:

- A window of 32 MiB carries 0.4 GB/s over a round trip of 80 ms. During a replay the origins share up to 248 MiB more, in
  proportion to their missing entries, so one origin can fill the link and many cannot exhaust the memory.
- A stream has one log read at a time, so the sender now prefetches the next 4 MiB. Senders on tmpfs cannot show this.

## The miss at 10 million entries

With all changes, 10 million entries took 44.6 s: 224,000 a second, at 7.8 µs of CPU each and 688 MB/s of writes. No local
write was refused, and 1.01 bytes crossed between regions for each byte of log.

CPU was not the limit: the commit, flush and merge threads used 0.31, 0.21 and 0.22 cores, and 22 cores were idle. The likely
cause is that this virtual disk sustains less than the 1.9 GB/s of a 4 GB `dd`. That is not confirmed, and waiting for merges
at the limit on runs is not excluded. A `dd` of 30 GB beside the same run would decide it.
