# Catch-up after a partition

## Problem

A 30-minute partition leaves 45 million entries, and the target is 750,000 a second on the receiver. An entry costs the
receiver's disk 1.87 KB of log and 0.7 KB of index and rows, so that rate needs 1.9 GB/s of writes before any merge.

## Method

`recallstore-bench catch-up` on a 32-core machine, with 3 regions of one replica and the main job at 21,000 operations a
second. The two senders keep their data on tmpfs, so the receiver has the disk alone. `dd` with direct I/O writes 4 GB to it at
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

CPU was not the limit. **The disk was:** `dd` with direct I/O writes its first 13 GB at up to 3 GB/s, and then 440 MB/s. On one
machine, `dd` took 46.2 s for 31.9 GB, and the catch-up took 45.9 s for its 31.4 GB. So only fewer bytes can help at this size.

Samples of the device showed a fault of ours as well. For 14 s it read and wrote about 170 MB/s each: the replay had reached the
limit on runs, and waited for one merge, which waited for each of its 256 KiB reads. A second merge needed 20 idle runs beside the 16 busy
ones, one more than the replay allows. Merges now read ahead, bypass the page cache, and all start at 30 runs. Together with the next
change, 9.8 million entries take 39.5 s where `dd` takes 43.7 s for as many bytes, now under a RAM limit.

## Within the disk's burst

4.5 million entries, one run each on one machine, where `dd` wrote 12 GB at 1.7 and 2.0 GB/s.

| Build | Entries/s | CPU µs per entry | Written MB/s | Written KB per entry |
|---|---|---|---|---|
| Each copy into aligned memory precedes its write | 544,000 | 7.0 | 1,562 | 2.9 |
| A second thread copies the next 2 MiB meanwhile | 631,000 | 6.3 | 1,827 | 2.9 |
| Also tails of 1 GiB instead of 256 MiB, so no merge | 597,000 | 6.4 | 1,495 | 2.5 |
| Also four senders instead of two | 479,000 | 6.9 | 1,202 | 2.5 |

Both changes were kept. Larger tails gain no time here, but they write less, which is what counts after the burst. The guess that two
streams were too few was wrong. A receiver on tmpfs does not show the limit of the code either: it reached 483,000 a second, presumably
because its commit thread then allocates and fills each page itself.

| Condition, with both changes | Entries | Entries/s |
|---|---|---|
| A round trip of 80 ms | 4.5 million | 615,000; 1.00 bytes between regions per byte of log |
| The same | 0.46 million | 350,000 (1.3 s); 1.40 bytes, probably from a change of source while the links return |
| Both senders read one disk, with their logs evicted; the receiver is on tmpfs | 3 million | 466,000; the disk reads 1.4 to 1.9 GB/s |

A sender reads all origins' entries to ship one origin's, so each of the two read the whole backlog. Each replica's disk must
therefore read 1.4 GB/s during a heal at the target rate.

The full 45 million entries were not run: they need 117 GB for each of three replicas, and the machine has 80 GB of disk and 128 GB of RAM.

## Under a RAM limit

With 401 MiB, 0.8 million entries arrived at 225,000 a second although the disk was not throttled. Timers in the commit and flush threads showed
three causes. A tail is 9.5 MB there, so the backlog makes 135 runs, and the replay waited for their merges. The last 100,000 entries no longer counted as a
replay, so all merges started then. And the window and the commit were both 2.4 MB, so receiving and committing alternated.

| One run each, on one machine | Entries/s | Until the runs are merged, s |
|---|---|---|
| All changes (372,000 to 400,000 on three other machines) | 419,000 | 2.9 |
| Index merges not deferred | 309,000 | 2.6 |
| The replay ends at 100,000 missing entries, not 300 ms later | 313,000 | 2.7 |
| The earlier window and commit size | 291,000 | 3.3 |

Up to 256 index runs now wait until the replay ends, and cause no backpressure. The merges are postponed, not saved. Uncached runs
are also synced once instead of every 8 MiB, which was not measured alone.

| Rejected (`experiments/catch-up`) | Result |
|---|---|
| Tails four times as large, with their window | The replica exited, presumably at its RAM limit. |
| Commits of 16 MiB | 607,000 against 558,000 for 2 million entries, where equal runs gave 534,000 to 616,000. |
| Direct writes of 512 KiB, to shorten the first copy | 381,000 against 372,000. |
| Deferring during a refill too | 286,000 against 264,000 to 284,000, but the replica became ready with 188 runs and empty caches. |

**A wrong guess** was that cold searches take the device from the replay: with almost no traffic the rates were only 5% higher.

The disk is what remains. The commit thread is busy throughout:

| Entries | Limit, MiB | Seconds | Of those, in direct writes and syncs | Written MB/s | `dd` MB/s |
|---|---|---|---|---|---|
| 0.8 million | 401 | 2.05 | 1.31 | 1,007 | 1,800, synced every 4 MiB |
| 2 million | 3,148 | 3.77 | 2.66 | 1,330 | 1,500, likewise |
| 9.8 million | 3,148 | 38.0 | 32.4 | 675 | 917 for 26 GB, on another machine |

The rest is mostly the copy of each commit's first 2 MiB. 9.8 million entries now write 26 GB instead of 31, but take 38 to 41 s as before, which is not explained.
750,000 a second need 1.9 GB/s of synced writes.
