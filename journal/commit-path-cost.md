# The cost of committing and replicating

## Problem

The threads that commit and replicate took 55 to 62 µs of each operation with six replicas at 20,000 a second, and twelve replicas at 3,000 took 630 µs in all, against a target of 520 ([main-job-after-frames.md](main-job-after-frames.md)).
The write p99 of three replicas at 1,000 a second had risen from 5 to 10 ms. None of the three had a measured cause.

## Method

Three virtual machines with 32 cores (AMD EPYC, ext4 without a journal) ran `experiments/commit-cost/`: `count_events.py` counts system calls, sleeps and disk requests, and `measure_threads.py` times the threads.
`switches.patch` puts each design behind `RECALLSTORE_EXPERIMENTS`, and counts allocations. *Low load* is twelve replicas at 3,000 operations a second, and *high load* six at 20,000.

A design's gain comes from a build without LTO, and from two clusters that ran at the same time for 4 s, with and without it. Each pair ran once unless two figures are given. Designs without an effect differed by up to 0.6%. No verified answer was wrong.

## Counts

All figures are for one operation, which has 0.29 writes. The cost model commits every 8 ms with one sync, and one thread does everything else.

| | Low load: model | Before | After | High load: model | Before | After |
|---|---:|---:|---:|---:|---:|---:|
| Context switches | 5.7 | 10.0 | 8.4 | 1.0 | 0.8 | 0.7 |
| Commits | 0.49 | 0.60 | 0.58 | 0.037 | 0.036 | 0.036 |
| Syncs | 0.49 | 1.21 | 1.16 | 0.037 | 0.072 | 0.072 |
| Disk requests | 1.7 | 4.3 | 4.0 | 0.15 | 0.27 | 0.28 |
| Writes to peers' sockets | about 1.2 | 1.59 | 1.53 | | 0.075 | |
| System calls outside requests | 9.0, with requests | 9.6 | 8.8 | 3.0, with requests | 0.61 | |
| Allocations outside requests, for each applied entry | | 16 | 14 | | | 3.3 |
| Write p50, ms | 10.7 | 3.6 | 3.6 | 10 | 13 | 14 |

Except for the context switches, the counts after the changes precede the shared loop below. By reading the code, a receiver verifies an entry's checksum once, quantizes it once and never decodes it into another form.
It copies it five times between the socket and the page cache, three of them inside buffered TLS, and once more if its assistant is cached. The model makes about as many copies.

An idle replica with eleven peers sleeps 276 times a second: 110 on the peer threads, 49 for the memory check, 45 on the request loop, and 72 elsewhere. It sends 76 messages. That was counted before the changes, on a busy machine. At [1.5% of a core](fixed-cost.md), it is about 60 µs of each operation at low load.

**So the difference from the model is the second sync, the commits that keep the write p50 at a third of the model's, and the wake-ups of further threads.** It is not repeated work on entries.
At high load, checksums take 0.8 µs of 207, deriving rows and records 3.6, the memtables 4.8, the entry cache 2.4, and publishing snapshots 0.7.

## Each design by itself

| Design | Low load | High load | Cost | Kept |
|---|---:|---:|---|---|
| The commit worker waits for a key that is early by under 1 ms | -2.0% | | | yes |
| A tick leaves batches to the next awaited commit | -1.4% | | A batch can wait 70 ms if the writes stop | yes |
| A busy relay forwards all origins at its tick | -3.7% | | Freshness p99 121 ms instead of 95, plus the delay between regions (simulated) | yes |
| Commits are spaced only above 260 awaited writes a second | 0% | | Write p99 7.5 ms instead of 7.9 | yes |
| These four together | -6.1% | 0% | | |
| Links run on the request loop | -3.7% | -5.3%; -4.9% | Write p50 +1.1 ms at high load, search p99 +0 to 0.3 ms | yes, while that loop is not busy |
| Replica names are serialized without an allocation | Not timed | | Part of 9 µs in a profile | yes |
| Commits always 8 ms apart | -9.2% | | Write p50 9.9 ms instead of 4.1 | no |
| Commits up to 16 ms apart | | -5.3% | Write p50 / p99 24 / 39 ms instead of 15 / 24 | no |
| One peer thread | | -1.3% | Slower catch-ups | no |
| Heartbeats to other regions every 200 ms | +0.6% | 0% | | no |
| The ticks of all replicas at the same instants | +5%, unpaired | -0.5% | | no |
| No syncs, as a bound | -145 µs on the commit thread, unpaired | -12 µs there | It loses writes | no |

The longer interval was rejected because the write p99 on [twelve machines](two-shards-on-twelve-machines.md) is already 60 to 136 ms, against a limit of 100.

**The write p99 was not the pacing.** It stayed at 11 ms with the old pacing, with the new one, and without any sync. A client's key has an upper bound of the replicas' time, so a fast request arrives a few µs early.
It then waited for a tick, and ticks are 10 ms apart at least. Those writes also caused more than half of all ticks. A model had shown a p99 wait of 2.3 ms for the old pacing and 1.0 for the new, which is real but small.

**The shared loop has two guards,** because an [earlier attempt](main-job-cost.md) tripled the search p99. A connection returns to the peer threads when the loop's utilization reaches 0.68, and for 2 s after it has carried 384 KiB at once.
So a replica that needs several loops runs as before, and gains nothing. The gains in the table are those of the prototype, which had no guards. A loop that was suddenly blocked kept its links, which [a later test](bugs/burst-of-searches-closed-a-link.md) found and fixed.

**A wrong guess** was that forwarding at the tick would remove 60 of a replica's 400 socket writes a second. It removed 15. The gain comes from arrivals that share a wake-up: the peer threads sleep 1.02 times for each operation instead of 1.27.

## All changes together, with LTO

Commit e4ce92cd alternated with itself without these changes, three times, with 200,000 memories. The host withheld up to 1.5 cores on average in the first two rounds, so only the third is comparable. Its pair is in bold.

| Replicas, and operations a second | Without, µs | With | Target |
|---|---|---|---:|
| 6, at 20,000 | 209; 158; **170** | 196; 176; **147** | 140 |
| 6, at 34,000, where links move between the threads | 181; 181; **128** | 111; 156; **133** | |
| 12, at 40,000 | 254; 192; **193** | 159; 206; **174** | 165 |
| 3, at 10,000 | 201; 137; **141** | 170; 127; **142** | 125 |
| 12, at 3,000 | 1,008; 648; **686** | 906; 676; **718** | 520 |
| 3, at 1,000: the write p99, ms | 14.0; 14.3; **12.0** | 4.1; 7.1; **3.8** | |
| A catch-up of 400,000 entries, s | 3.0; 3.0; **2.2** | 1.8; 2.5; **2.0** | |

**Only the write p99 is resolved by these runs, and the quiet pair meets no CPU target.** At low load they show no gain at all, although the context switches fell by a tenth or more in each round. Threads that did not change varied by half between rounds.
The simultaneous pairs above predict 5% at high load and 9% at low load. The model took 66 and 80 µs at high load, and 280 and 291 at low load.

`a_backlog_of_large_batches_crosses_a_slow_link_once` failed once on an overloaded machine, and then passed 30 times. Its logs showed a process that was 0.6 s late. Pausing the relay for that long reproduces the failure:
its neighbor takes 400 ms of silence for a crash, and requests the frame again, as designed. No stream of that test is live, so these changes do not affect it.

## What stands in the way

`sync_cost.c` measures the CPU time of one durable write. Each disk request costs about 35 µs here, however it is made.

| Write | Through the page cache | Direct |
|---|---:|---:|
| Appending 12 KB | 135 µs | 112 |
| The same over written zeros | 114 | 101 |
| Appending 100 KB | 159 | 120 |
| Overwriting the record of synced sequences | 103 | 101 |

- **At low load,** a write needs two commits of its own, because the next write comes 7 ms later. Their four syncs take 138 µs of each operation, and the idle work 60. Direct appends would save 13, and need padding in the log.
  The remaining levers are commits that are always 8 ms apart, which miss the write p50 of 5 ms, and the second sync (60 µs), which S7 needs. An [earlier measurement](commit-pacing.md#the-rest-of-a-commits-cost) priced that sync at only 17 µs; the difference was not explained.
- **At high load,** the commit thread takes 27 µs of 147. Over two fifths of it are the disk's, and no other part is worth 3 µs. The request loop, which now includes the links, takes 114.
- Shipping a group before its origin has synced it would let both copies commit at once, so the interval could double at the same latency (5%). It changes which entries a peer can hold, and was not built.
