# The interval between commits

## Problem

Twelve replicas at 20,000 operations a second on one shared disk had a search p99 of 70 to 82 ms, where release 0.4.0 had 3 to 4 ([main-job-after-shards.md](main-job-after-shards.md#a-regression-that-these-rates-missed)).

## Method

`experiments/commit-cost/measure_threads.py` runs the main job and counts `fdatasync` calls, disk requests and each thread's CPU time. It ran on virtual machines with 32 cores (AMD EPYC) and ext4 without a journal, with builds without LTO.
Release 0.4.0 and the regressed build alternated on one machine. The fix ran on a second one, so compare its counts, and not its CPU time. A commit makes two syncs, and the table counts those of all replicas for each client write.

| Replicas, and operations a second | Syncs per write: 0.4.0 | Regressed | Fixed | Write p50 / p99, ms: 0.4.0 | Regressed | Fixed |
|---|---|---|---|---|---|---|
| 3, at 1,000 | 3.1 | 4.1 | 4.0 | 15 / 32 | 3.2 / 6.4 | 2.4 / 8.1 |
| 12, at 5,000 | 4.5 | 3.9 | 3.4 | 8.3 / 19 | 4.4 / 14 | 5.3 / 15 |
| 12, at 10,000 | 1.2 | **2.6** | 1.3 | 12 / 24 | 8.3 / 20 | 12 / 23 |
| 12, at 20,000 | 0.50; 0.51; 0.47 | **1.11; 0.87; 0.79** | 0.49; 0.50; 0.50 | 17 / 38; 13 / 24; 26 / 50 | 12 / 76; 16 / 32; 16 / 158 | 15 / 31; 15 / 27; 14 / 26 |
| 12, at 40,000 (the machine was overloaded) | 0.23 | 0.21 | | | | |

| Twelve replicas at 20,000 a second | 0.4.0 | Regressed | Fixed |
|---|---|---|---|
| Disk requests a second | 9,600; 9,800; 9,200 | 20,400; 16,100; 15,500 | 9,600; 9,900; 9,800 |
| Written, MB/s | 149; 150; 148 | 178; 167; 168 | 149; 150; 150 |
| Search p99, ms | 8.8; 3.6; 26 | 73; 8.6; 12 | 3.1; 2.5; 2.2 |

The host withheld one to four cores in the runs of 0.4.0 and in the regressed build's second.

## Cause

The interval was 1.5 ms for each item of the previous group beyond the first, up to 8 ms. That is a feedback loop: a longer interval makes a larger group. An item was a local write or an awaited *message*.
With [one eager peer](eager-second-copy.md), a group had one awaited message instead of three, however many writes it carried. The loop's gain fell to about 1 at 20,000 a second, and every small group reset it.
So the second copies were not committed more eagerly than before. The signal that spaces all commits had lost most of its input. [main-job-cost.md](main-job-cost.md) had seen the same effect in a prototype.

The extra bytes are the partial page, the two inodes and the `synced` file of each commit. Why the whole machine stalls near 20,000 disk requests a second was not traced.

## Options

A model with Poisson arrivals and commits of 1 ms gives these commits a second and mean waits in ms, by the awaited writes a second on one replica. The main job has 490 with twelve replicas at 10,000.

| Interval for each further write, and decay for each commit | 200 | 350 | 490 | 700 | 980 |
|---|---|---|---|---|---|
| 1.5 ms, without memory | 195, 0.1 | 328, 0.2 | 433, 0.3 | 509, 0.7 | 273, 2.8 |
| 1.5 ms, 1/8 | 194, 0.1 | 324, 0.2 | 402, 0.5 | 257, 2.4 | 133, 3.8 |
| 1.5 ms, 1/33 | 193, 0.2 | 293, 0.7 | 198, 2.6 | 134, 3.7 | 127, 3.9 |
| **2 ms, 1/16** | 193, 0.2 | 280, 0.9 | 172, 3.1 | 131, 3.9 | 126, 4.0 |

Counting writes instead of messages does not suffice, as the first row shows. The interval now also keeps its peak and decays slowly. A slower decay would delay a sequential writer for longer after a burst; with 1/16 it loses about 0.1 s in all.

Rejected on paper: a token bucket, because it limits a sequential writer to the bucket's rate; a mean of the group sizes, because the short interval is then a stable state; and counting all messages, because each lazy batch would delay the next write by 8 ms.

## What remains

- At load, a write waits for the interval of its origin and for that of one peer. Release 0.4.0 waited for the first of three peers, so with four replicas in a region its p50 was 2 ms lower, and one slow sync did not reach its p99.
- Three replicas at 1,000 a second make a third more syncs than with 0.4.0, because each second copy has its own commit. That is the price of a p50 of 2 ms instead of 13.
- In one run at 40,000 a second, twelve replicas had a write p50 of 16 ms and a p99 of 27, so the earlier p99 of 46 did not recur. The interval was at its maximum there before too, so this change does not explain that.
- On one intermediate commit, seed 8000041 exceeded the simulator's bound on unflushed bytes (W5) by 124 of 11,876. The bound [had no term for member changes](split-and-horizon-seeds.md#four-later-failures), which bypass the backlog.

## The rest of a commit's cost

Outside the request threads, six replicas at 20,000 a second need 55 to 62 µs per operation without LTO, against a target near 40. Twelve at 3,000 need about 500.

**A wrong guess was that the second sync matters.** `experiments/commit-cost/skip_second_sync.c` removes it, which bounds what any design with one sync could gain. Each cell has two runs on a quiet machine.

| | 12 at 3,000/s | Without the second sync | 6 at 20,000/s | Without it |
|---|---|---|---|---|
| All threads, µs per operation | 755; 741 | 762; 743 | 210; 189 | 190; 188 |
| Commit thread | 281; 275 | 264; 261 | 34; 31 | 29; 29 |
| Its context switches per operation | 5.3; 5.1 | 3.4; 3.4 | 0.33 | 0.22 |
| Peer threads | 155; 147 | 163; 160 | 21; 18 | 19; 18 |
| Write p50, ms | 3.7; 3.7 | 3.3; 3.2 | 14.4; 13.6 | 12.9; 12.8 |

It is about 6% of the commit thread, and within the noise of the total. One sync also cannot keep S7: a record in the same sync as the frames cannot tell their corruption from a torn write. So it stays.

Profiles of the other candidates are flat. A third to two fifths of the commit thread's samples are in waking other threads and notifying the virtual disk. At 20,000 a second, inserts into the row memtable have 4 to 5% and the index's 2%.
Checksums have under 1% of the peer threads, and the conflict worker takes 1.2 µs per operation. No step was worth more than about 2 µs, and none was built.

What stands in the way is the number of wake-ups, each of which costs tens of µs on these virtual machines. Only longer intervals remove many, and they cost write latency. [One loop for requests, peers and applying](cpu-accounting.md#thread-designs) saved 18 µs in a model, and was not tried in the product.
