# Figures of earlier builds

The manual's page on performance had grown to 3,900 words about six builds, so a reader could not tell which figure described the product. It now has only [the runs at the real size](../docs/performance.md).
This is the text that it had until then, with its commands. "This release" means a development build of 0.5.0, from before the runs at the full size.

Unless stated otherwise, figures are from 32-core AMD EPYC virtual machines on shared hosts, with and without AVX-512 VNNI. The replicas and the load generator
share the machine and one disk (1.9 GB/s), with real fsync. Equal runs differ by up to 15% in CPU and severalfold in p99. A figure without
a range is a single run. Most runs last seconds, so they say little about compaction. The table of [the main job](#the-main-job) and the sections that compare with release 0.4.0 measure this release.

CPU steal is the mean number, or the share, of the virtual CPUs that wait for the host. Figures marked ‡ are the medians and ranges of three runs of release 0.2.0, [alternating with release 0.1.0](cpu-accounting.md#commit-5387c67-against-the-release).
Apart from those, [Forwarding](#forwarding), [the Python client](#the-python-client) and [Twelve machines](#twelve-machines), the page's other figures were measured on release 0.1.0, or on an earlier build if they are marked † or name thin LTO.
Except for those earlier builds, the figures of the peers, single requests and failures come from machines with AVX2 and no VNNI.

```sh
cargo build --release -p recallstore -p recallstore-bench    # both programs are in target/release
```

## Twelve machines

Two shards of six replicas hold 4 million memories in three regions, 80 ms apart. Each replica has an 8-core machine with AVX-512, its own disk and 1,317 MiB of RAM. Further machines send
[the main job](#the-main-job) over TLS with the Rust client, which routes directly. [tools/peak](../tools/peak/README.md) has the commands.

Each column is one run of a development build of release 0.5.0, on its own set of machines. The quieter hosts ran an earlier build, with HTTP/2. All 1.6 million verified answers were right.

| At the peak of 85,000 operations a second, minutes 6 to 10 | Quieter hosts | Busier hosts | Goal |
|---|---|---|---|
| CPU steal | 6% | 17% | |
| CPU per operation, µs | 242 | 255 | 160 |
| The same around minute 5, and that of release 0.4.0 as one group of twelve | 234 and 348 | 242 and 420 | |
| Failed or over 1 s | 0 | 0.005% | 0.01% |
| Search p50 / p99 at the callers, ms | 3.3 / 42 | 5.8 / 60 | p99 of 50 |
| Write p50 / p99 at the callers, ms | 22 / 71 | 33 / 220 | p99 of 100 |
| Device reads per search | 1.3 | 1.4 | |

| After those ten minutes | Quieter hosts | Busier hosts | Goal |
|---|---|---|---|
| Failed or over 1 s when a replica is killed or paused | 0 | 0.2% | 0.01% |
| The same when a region is cut off with its clients for 60 s | 0 | 0.03% | 0.01% |
| From that heal until the region has the 510,000 entries of each shard | 14 s | 10 s | |
| The highest rate with at most 0.01% of failures | 170,000 | 85,000 | 255,000 |
| The most operations completed a second | 209,000 | 186,000 | |

The p99 follows the CPU steal. Under overload the replicas refuse the excess, and recover within 10 s after it.
In the third minute on the busier hosts, an operation takes 223 µs with the framed protocol, and 261 µs with HTTP/2 and JSON. It takes 260 µs if the clients do not route, so that half of the requests are forwarded; 0.5% then fail or take over a second.
[The journal](two-shards-on-twelve-machines.md) shows where the time goes.

### Growth

Six such machines with 3 million memories [grow](../docs/sharding.md#growing) to twelve at 60,000 operations a second, with a CPU steal of 14%. The [growth](growth-under-load.md) takes 275 s, or 407 s with a killed replica and a partition of 60 s.

| | Before | The copy | The split and the cleanup | After |
|---|---|---|---|---|
| Duration | | 115 s | 160 s | |
| Failed or over 1 s | 0.17% | 2.5% | 0.01% | 0 |
| Search p99 at the callers, ms | 261 | Refusals | 62, and 136 in the first 10 s | 68 |
| Disk use of a replica at the end, GB | 10.4 | 11 to 12 | 7 to 9 | 6 to 7 |

The copy loads the old replicas' disks and cores, so grow while they have spare capacity. In this run they read five times what they sent. The release reads [less than half as much](heal-costs.md) on one machine, but has not repeated this run.

## The main job

The load is an open loop of 2.4 searches per write, with client vectors of 384 dimensions, heavy-tailed assistant sizes and moving Zipfian
popularity. Half the searches have a filter. The generator checks answers against its own brute force; none was wrong.

```sh
recallstore-bench run --replicas-per-region 2 --rate 20000 --seconds 8 --warmup-seconds 3 --threads 4 --verify-one-in 10
```

These are the medians and ranges of three runs of release 0.5.0 on an idle machine, [alternating with release 0.4.0](main-job-after-frames.md). The three regions have one shard, 200,000 memories, no RAM limit and no delay between them. No request was refused.

| Replicas, and operations a second | µs of CPU per operation | Search p50 / p99, ms | Write p50 / p99, ms | Release 0.4.0: µs, and write p50 / p99 |
|---|---|---|---|---|
| 12, at 40,000 | 178 (177 to 182) | 1.1 / 3.0 | 16 / 27 | 219 in its only run without CPU steal; 13 / 22 |
| 12, at 20,000 | 239 (231 to 259) | 0.9 / 2.2 | 14 / 25 | 312; 12 / 23 |
| 6, at 20,000 | 156 (149 to 165) | 1.0 / 2.6 | 13 / 22 | 203; 12 / 23 |
| 3, at 10,000 | 122 (117 to 137) | 1.0 / 2.4 | 10 / 20 | 188; 18 / 33 |
| 12, at 3,000 | 630 (608 to 644) | 0.4 / 1.3 | 3.3 / 13 | 1,063; 5.5 / 17 |
| 3, at 1,000 | 450 (406 to 482) | 0.3 / 1.5 | 2.1 / 10 | 504; 14 / 29 |

The generator uses the framed protocol. In [another series](poll-pacing.md), six replicas at 20,000 a second took 152 µs with it, 159 µs with 1,000 connections to each replica, and 172 µs with HTTP/2 and JSON.

An idle replica takes 1.2% of a core in a group of six, and 1.5% in a group of twelve.

With a RAM limit of 192 MiB for each replica (`--memory-limit-mb 192 --seconds 3 --rate 10000,20000,40000`), all twelve read from the one disk. On a quiet host with thin LTO, they serve
20,000 a second at 3,220 per core, with a search / write p99 of 4.1 / 20 ms. That is the disk's limit: with more load or a busy host, they complete 10,000 to 17,000 and refuse many searches.

### The peak

At the peak, each of twelve replicas applies 25,000 writes and answers 5,000 searches a second. `--write-share` gives fewer replicas that load each.

```sh
C="--threads 10 --warmup-seconds 2 --verify-one-in 20"
recallstore-bench run $C --replicas-per-region 4 --rate 85000 --seconds 6
recallstore-bench run $C --regions 1 --replicas-per-region 4 --rate 45000 --write-share 0.5556 --memory-limit-mb 2000 --seconds 12
```

| Replicas, RAM limit in MiB; three runs each | Offered per second | Completed | Per core | Search / write p99, ms | CPU steal |
|---|---|---|---|---|---|
| 12, none | 85,000 | 83,500 to 83,900 | 5,446 to 5,745 | 9 to 19 / 63 to 95 | 0.1 to 1.0 |
| 12, 768 | 60,000 | 52,200 to 59,700 | 3,804 to 4,913 | 8 to 1,114 / 40 to 1,155 | 2.0 to 6.5 |
| 12, 768 | 85,000 | 56,100 to 82,300 | 3,838 to 5,023 | 184 to 3,015 / 226 to 3,047 | 1.5 to 5.5 |
| 12, 768 | 110,000 | 21,000 to 61,500 | 3,046 to 4,264 | Refusals | 0.1 |
| 4, 2,000: the peak for each | 45,000 | All | 5,700 to 6,700 | 3.7 to 5.9 / 39 to 49 | 0 to 2.0 |
| 3, 2,000: twice that (`--write-share 0.625 --threads 14`) | 80,000 | 78,100 to 79,800 | 5,617 to 6,295 | 18 to 102 / 65 to 141 | 0.1 to 1.3 |

**The peak of 85,000 is about one machine's ceiling, and misses the latency goals.** Replicas and generator then use 22 to 24 cores, and write 0.6 to 1.0 GB/s to the one disk.
On a new virtual machine, first touches of the page cache take another six cores. [The journal](peak-load.md) has these measurements.

### Overload

When the event loops are the limit, replicas and the Rust client [refuse the excess](overload.md), and throughput holds:

```sh
recallstore-bench run --regions 1 --replicas-per-region 4 --tuning worker_threads=1 --memory-limit-mb 2000 --threads 12 \
    --seconds 3 --warmup-seconds 2 --verify-one-in 50 --rate 25000,50000,100000,20000
```

| Offered per second, in this order ‡ | 25,000 | 50,000 | 100,000 | 20,000 |
|---|---|---|---|---|
| Completed per second | All | 36,800 (36,200 to 38,800) | 34,700 (29,400 to 39,200) | All |
| Refused as `overloaded` | 0 | 25% (20% to 25%) | 62% (57% to 63%) | 0 |
| Search / write p99, ms | 2.7 (2.6 to 6.0) / 16 (16 to 19) | | | 1.9 (1.7 to 2.5) / 15 (14 to 46) |

### Cold searches

One replica has the disk, a RAM limit of 96 MiB plus 320 B per memory, and 5,000 searches a second. The cells under † have three consecutive periods of 15 s after the load.
Ten million memories need `--memory-limit-mb 3148`.

```sh
recallstore-bench run --regions 2 --replicas-per-region 1 --other-regions-directory /dev/shm --memories 1000000 --memory-limit-mb 401 \
    --rate 14000,14000,14000 --seconds 10 --warmup-seconds 3 --verify-one-in 20 --threads 16
```

| Over both replicas | 1 million memories, thin LTO, six periods of 6 s | 1 million † | 10 million † | Goal |
|---|---|---|---|---|
| Search p99, assistants of up to 10,000 memories | 5.4 to 9.0 ms (all sizes) | 6.0, 8.1, 10 ms | 365, 12, 10 ms | 5 ms |
| Up to 100,000 | | 83, 92, 79 ms | 203, 64, 150 ms | 25 ms |
| Write p99 | 35 to 39 ms | 36, 37, 37 ms | 52, 42, 40 ms | 25 ms |

In five further periods, with a CPU steal of 1.2 to 9.5, the search p99 was 80 ms, or up to a quarter of the requests were refused.
The limited replica makes 7 to 8 disk reads per search, so its [tail latency follows the device](cold-reads.md#in-the-product).

## Beside Redis and PostgreSQL

Twelve nodes each, in the same run. The peers get group commit in the client, fsync on only two nodes, and no read-your-writes;
[the journal](peers.md) has their settings and the full commands.

```sh
scripts/compare-peers --seed 82 --benchmarks run --seconds 4 --warmup-seconds 1 --rates 10000,20000,40000,60000,85000 \
    --systems 'recallstore --threads=10 --memory-limit-mb=768' {redis,postgres}' --rate=5000,10000,20000'    # needs micromamba
```

| Operations/s per core, seeds 82 to 84 | At 10,000 a second | 20,000 | 60,000 | Best within the latency goals, by seed |
|---|---|---|---|---|
| recallstore, exact | 2,442 to 2,952 | 3,334 to 4,057 | 4,170 to 5,311 | 5,311; 4,057; 3,334 |
| Redis vector sets, recall 0.995 to 0.996 | 3,779 to 4,241 | 3,734 to 3,904 | not run | 4,417; 3,815; 3,859 |
| PostgreSQL with pgvector | 2,634 to 2,987 | 2,285 to 2,730 | not run | None; 2,510; 2,835 |

The goal of three times the best peer is missed: the ratios to Redis are 1.20, 1.06 and 0.86. recallstore held the latency goals up to 60,000, 20,000 and 20,000 a second, and Redis up to 10,000.
At the last rate, 85,000, recallstore completed only 22,000 to 47,000. The plot shows the medians and ranges, and counts a refusal as 10 s.

![Latency against load](latency-against-load.svg)

## Recovery, RAM and disk use

The main job runs throughout, with 5,000 searches a second on each replica (800 in `disk-use`). Only the measured replica uses the disk. `dd` writes that
disk at 1.2 to 3 GB/s for 13 GB, and at 440 MB/s afterwards. The RAM limit is a cgroup of 96 MiB plus 320 B per memory, page cache included.
No answer was wrong, no local write was refused during a catch-up, and the digests were equal. [Sizing](../docs/sizing.md) extrapolates these figures.

```sh
C="--regions 3 --replicas-per-region 1 --other-regions-directory /dev/shm --warmup-seconds 2 --verify-one-in 10"
recallstore-bench catch-up --other-regions-directory /dev/shm --rate 10000 --memories 50000 --backlog 1200000 \
    --round-trip-ms 80 --memory-limit-mb 1317 --threads 8 --verify-one-in 10 --protocol http2
recallstore-bench catch-up $C --threads 20 --rate 21000 --backlog 9800000 --memory-limit-mb 3148 --then-lose memory,index,disk
recallstore-bench disk-use $C --rate 3400 --overwrite-rate 24000 --memories 4000000 --seconds 240 --memory-limit-mb 1317 \
    --tuning history_retention_seconds=1
recallstore-bench tombstones --regions 3 --replicas-per-region 1 --memories 2000000 --memory-limit-mb 706 --tuning history_retention_seconds=1
recallstore-bench many-restarts $C --rate 21000 --seconds 4 --restarts 1,1000,10000 --memories 2000000 --data-directory /dev/shm
```

Across a round trip of 80 ms, two receivers that share one disk each apply 164,000 to 196,000 entries a second (without LTO). No operation fails meanwhile, and the search and write p99 are at most 9.4 and 127 ms.
Each link then carries up to 420 MB/s, because it uses eight connections. [The journal](striped-catch-up.md) compares this with release 0.4.0.

| With the RAM limit | 1 million memories, thin LTO, two runs | 1 million † | 10 million † | Goal |
|---|---|---|---|---|
| Catch-up of all but 200,000 | 381,000 to 395,000/s | 372,000 to 419,000/s | 238,000 to 258,000/s | 750,000/s |
| Its time in disk writes and syncs | | 64% | 85% | |
| Refill of a wiped disk | 293,000 to 322,000/s | 216,000/s | 264,000/s | 222,000/s (400 million in 30 minutes) |
| Rebuild, memories loaded in batches | 454,000 to 470,000/s | 541,000 to 558,000/s | 701,000 to 742,000/s | 500,000/s |
| Rebuild with `--load-batch-size 1` | | 319,000/s; 674,000/s at `--rate 100` | | 500,000/s |
| Merges after a catch-up or rebuild | | 2 s | 11 to 14 s | |
| First exact search of a rebuild | 25 to 26 ms | 30 to 82 ms | 21 to 27 ms | 1 s |
| Crash to serving | 0.13 to 0.17 s | 0.15 s | 0.33 to 0.71 s | 30 s at 400 million |
| Search / write p99 during the catch-up and its merges | 4.4 to 6.9 / 43 to 79 ms | 8 to 28 / 41 to 72 ms | 8 to 12 / 147 ms | |
| Search / write p99 during the rebuild and its merges | 29 to 52 / 41 to 50 ms | 96 to 205 / 43 to 49 ms | 28 to 105 / 44 to 51 ms | |

No request failed in the runs with thin LTO, which had a quiet host. The tables omit most [earlier runs with high CPU steal](rebuild-and-restart.md#merging-after-the-rebuild).
Those were up to six times slower, and many searches failed or took over a second.

| 25,000 writes a second to uniformly chosen memories, with the RAM limit † | 400,000 memories, 60 s | 4 million, 240 s, busy host | Goal |
|---|---|---|---|
| Disk use relative to the live data: mean / peak | 2.07 / 2.46 | 1.96 / 2.32 | |
| The same without the retained history and 100 B per deleted id (computed) | 1.98 / 2.37 | 1.94 / 2.30 | 2 |
| Write amplification | 6.1 | 6.2 | |
| Search / write p99 | 9 / 36 ms | 36 / 84 ms | 5 / 25 ms |

The peak is the second copy of the index during a merge of all runs.

| Bytes per deleted id, with half the memories deleted | 100,000 ids, no RAM limit ‡ | 1 million † | Goal |
|---|---|---|---|
| Log + rows + index, after `compact --wait` | 250 + 100 + 125 = 475 (467 to 478) | 257 + 103 + 121 = 480 | 100 |
| Before it, after background compaction | 2,730 (2,728 to 2,736) | 857 | |

`many-restarts` emulates restarts by adding their origins to a log. Each cell has 200,000 / 2 million memories.

| Restarts † | Token, B | Response, B | Idle link, B/s | Operations/s per core |
|---|---|---|---|---|
| 1 | 38 / 38 | 463 / 466 | 740 / 750 | 5,965 / 3,053 |
| 1,000 | 38 / 38 | 513 / 515 | 740 / 730 | 6,236 / 3,449 |
| 10,000 | 38 / 38 | 514 / 515 | 740 / 750 | 6,060 / 3,692 |

### Endless churn

One replica keeps 150,000 live memories under 8,500 writes a second, on a disk and with 218 MiB. This is one run of `tools.peak steady-state --memories 150000 --memory-limit-mb 218 --steps 29000x445`
on 32 AMD EPYC cores, built without LTO, with `--tuning history_retention_seconds=4 min_key_lifetime_seconds=4 tombstone_retention_seconds=22`. [The journal](tombstone-horizon.md#measurements) has the curves.

| Turnovers of the data | 3 | 5 | 10 | Goal |
|---|---|---|---|---|
| CPU of compaction and merges per write, µs | 25 | 26 | 30 | 25 |
| Disk, MB | 607 | 620 | 629 | flat |
| Segment maps and row filters, MiB | 4.9 | 5.4 | 6.0 | flat |

## Import and export

Six replicas and client vectors of 384 dimensions. The command fails if the export differs from the input.

```sh
recallstore-bench transfer --memories 300000 --layout interleaved --base64    # or grouped, or single; arrays without --base64
```

| 300,000 interleaved base64 lines ‡ | Memories/s | Peak memory, MB |
|---|---|---|
| Import | 94,000 (91,000 to 105,000) | 144 (141 to 146) |
| Export | 75,000 (75,000 to 82,000) | 73 (68 to 73) |

The following single runs had a busy host, so they do not rank the layouts.

| Lines † | Embeddings | Import, memories/s | Export, memories/s | Peak memory of import / export, MB |
|---|---|---|---|---|
| 300,000, grouped by assistant | arrays | 16,000 | 43,000 | 134 / 88 |
| 300,000, grouped by assistant | base64 | 81,000 | 56,000 | 195 / 58 |
| 300,000, interleaved | arrays | 107,000 | 63,000 | 159 / 92 |
| 300,000, interleaved | base64 | 47,000 | 50,000 | 155 / 57 |
| 300,000, one assistant | base64 | 120,000 | 49,000 | 200 / 57 |
| 1,000,000, interleaved | base64 | 40,000 | not measured | 138 |

The goal is 50,000 a second, which three of those six miss. On a quiet host, grouped arrays gave 53,000 and then 123,000 †.

## Backup

The log and the backup share one disk, which `dd` writes at 1.4 GB/s and reads at 2.5 GB/s. Each command is limited by about one core.

```sh
recallstore-bench backup --regions 3 --replicas-per-region 1 --other-regions-directory /dev/shm --memories 4000000
```

| Time / its CPU time / its peak memory † | 400,000 memories, 741 MB | 4 million, 7.4 GB |
|---|---|---|
| `backup create` | 0.9 s / 1.4 s / 78 MB | 14.9 s / 14.6 s / 74 MB |
| `backup verify` | 0.7 s / 0.7 s / 42 MB | 14.4 s / 14.4 s / 37 MB |
| `restore cluster` | 1.1 s / 1.0 s / 49 MB | 20.8 s / 21.0 s / 45 MB |

By `fincore`, with the scrub off, a backup of 118 MB adds 0.2 MB of the replica's log to the page cache, and removes none of it.

## Single requests

One sequential client and warm caches, with AVX2: `recallstore-bench width --regions 1` and `search-cost --regions 1 --sizes 10000,100000,1000000`.

| Median latency, ms; all but the trace † | 3,000 memories | 30,000 |
|---|---|---|
| Search with `k` of 10 / 80 / 500 | 0.33 / 0.56 / 2.4 | 0.95 / 1.7 / 4.4 |
| The same with 1,536 dimensions | 0.34 / 0.61 / 4.4 | 2.8 / 3.8 / 7.9 |
| A filter that matches 3 / all | 0.14 / 0.22 | 0.14 / 0.67 |
| Get, new / after 100,000 overwrites | 0.17 / 0.10 | 0.10 / 0.06 |
| Trace, new / the last 1,000 of 100,000 versions | 0.18 / 5.3 | 0.15 / 6.1 |
| List 100 / newest 100 / up to 10,000 | 0.50 / 0.47 / 21 | 0.53 / 1.2 / 59 |
| Batch of 100 / delete 100 by filter | 3.9 / 2.7 | 4.2 / 3.2 |

An unfiltered search of 10,000, 100,000 and 1 million memories has a p99 of 0.9 ms, 4.0 ms and 36 ms †.

`scripts/compare-peers --benchmarks search-cost` measures the server's CPU time per search. All six goals are missed.

| µs, unfiltered / with a 10% filter | 100 memories | 3,000 | 30,000 | Lowest recall |
|---|---|---|---|---|
| recallstore | 93 / 90 | 143 / 117 | 550 / 294 | 1 |
| Redis | 78 / 82 | 237 / 477 | 285 / 3,441 | 0.843 |
| PostgreSQL | 142 / 100 | 1,707 / 376 | 27,769 / 2,777 | 1.000 |
| Goal | 35 / 35 | 80 / 50 | 450 / 150 | 1 |

### Forwarding

With several shards, a direct request costs 1% more CPU than with one. A search that a replica forwards costs [1.5 to 2.2 times](shard-costs.md) a direct one, so let busy clients [route directly](../docs/sharding.md).
These are medians of three runs of the Rust client at 40,000 searches a second; [the journal](framed-protocol.md#forwarding) has the method and the ranges.

## Failures and demanding assistants

```sh
C="--threads 10 --seconds 6 --warmup-seconds 2 --verify-one-in 20 --scenario kill"    # or pause, or slow-disk
recallstore-bench run $C --replicas-per-region 4 --rate 40000 --memory-limit-mb 768
recallstore-bench run $C --regions 1 --replicas-per-region 4 --rate 45000 --write-share 0.5556 --memory-limit-mb 2000
recallstore-bench run --regions 1 --rate 14000 --seconds 8 --warmup-seconds 2 --verify-one-in 20 --huge-rate 10 --scenario baseline,hot,huge,import
```

| Worst second's search / write p99 in ms, in three runs, when one replica is | Of 12, at 40,000 a second | Of 4, each at its peak load |
|---|---|---|
| Killed, and restarted | 4 / 24 to 28 | 14 to 28 / 40 to 112 |
| Paused | 4 to 5 / 22 to 35 | 15 to 69 / 51 to 92 |
| On a slow disk | 3 to 4 / 24 to 49 | 6 to 35 / 50 to 88 |

None of these 4.6 million requests failed or took over 1 s. The goal of 50 ms is met at 40,000 a second. At the peak load it is [mostly missed](failover.md)
on this machine, where the write p99 is 39 to 49 ms without a failure. The worst second usually follows the replica's return, and not its failure.

| On two replicas, without CPU steal, one assistant is | The others' p99: search / write, ms | That assistant |
|---|---|---|
| Ordinary | 1.8 / 16 | |
| Hot | 1.9 / 19 | Search / write p99 of 3.1 / 20 ms |
| Huge (1 million memories, just loaded) | 2.2 / 20 | Search p50 / p99 of 34 / 807 ms |
| Importing, after those | 4.2 / 113 | 55,000 memories/s |
| Importing 500,000 into a new cluster, thin LTO, two runs | 4.9 to 5.6 / 33 to 36 | 58,000 to 62,000 memories/s |

No request of the others failed, except in a third import with a CPU steal of 6. The goal is at most a doubled p99, which [an import misses](isolation.md).

With `--rate 20000 --round-trip-ms 80 --scenario freshness`, a write is searchable with its token on all 12 replicas after 72 ms at p50 and 88 ms at p99. Without a token it can take [150 ms plus the delay between regions](../docs/architecture.md#batching).

## The Python client

The client's CPU time per call, beside two bare requests with httpcore2, in three runs. The raw request has a ready body and ignores
the response. The JSON request encodes its body and parses the response. A search has an embedding of 384 numbers and 10 results, and its goal is 400 µs.

```sh
recallstore cluster up --regions 1 &
python clients/python/measure_overhead.py --blocks 5
```

| Call | CPU time, µs | Over the raw request | Over the JSON request |
|---|---|---|---|
| `Client` search | 456 to 527 | 1% to 16% | -28% to -20% |
| `Client` put | 884 to 978 | 28% to 31% | 9% to 22% |
| `AsyncClient` search | 645 to 791 | -42% to -33% | -49% to -41% |
| `AsyncClient` put | 1,041 to 1,099 | -6% to -1% | -23% to -14% |

These runs shared a 32-core machine at a load average of 150, where CPU times vary by a factor of up to three.

## Kernels

The search kernel is chosen at run time, and `/v1/status` names it. All give the same score bits. The AVX-512 VNNI, AVX2 and portable kernels
were run natively, and the NEON kernel only under emulation.

## Unit costs that the page on sizing extrapolated

Before the full size had run, that page sized one unsharded replica of 400 million memories from these costs: 16 cores, 128 GB of RAM, 2 TB of disk and 25 Gbit/s.

### Cores

| Work | CPU | Example |
|---|---|---|
| Receiving and committing a write | 12 µs | 0.3 cores |
| Flushes, merges and compaction for an overwrite | 23 µs | 0.6 cores |
| Requests of this replica's clients | 160 µs each, on [twelve machines](#twelve-machines) | 1.1 cores |
| Catch-up or refill | 6 to 8 µs per entry | 6 cores at 750,000 entries/s |
| Rebuild, with the searches that it slows | 4 to 17 µs per entry | Up to 9 cores at 500,000 entries/s |

A shard of six 8-core virtual machines with 2 million memories serves 42,500 operations a second with a quarter of its cores, and at most about 100,000. Its virtual network takes another eighth of the cores.

### RAM

Allow **96 MiB plus 320 B per memory**, page cache included. The default `memory_budget_mb` follows the machine or container.
The index alone has about 560 B per memory, apart from the [terms of its text](../docs/search.md#cost), so the first search of an idle assistant reads the disk. More RAM saves those reads.
At this limit, 5,000 searches a second make 10,000 to 15,000 [disk reads](#twelve-machines) a second, and with twice the RAM about 6,500. Allow 25,000 for a lost region, for half the RAM, or for clients without affinity.

The tails and queues follow the budget, and the cache takes what all other parts leave. These parts follow the data (computed):

| Part | Size | Example |
|---|---|---|
| Directories of index runs | 70 B for each assistant in each run that has it, and 100 B plus 16 B per writing process for one with many memories or tombstones | Up to 4 GB |
| Filters and directories of row runs | 2.5 B per id and idempotency key in each run that has it, and 0.8 B per further version | 2 GB |
| Maps of compacted segments | Up to 10 B per live memory and per tombstone | Up to 4 GB, and more with deletes |
| A compaction pass, while it plans | 9 B per dead version, up to 1/32 of the budget | Up to 2 GB |
| An index rebuild, while it runs | The records and texts of the log ranges in progress, and 6 MiB for each. It uses fewer threads if they would exceed 1/3 of the budget. | Up to 8 GB |
| An audit, while it runs | 8 B per retained version, about 50 B per assistant, and one batch | About 1 GB |

The maps and filters stay resident, so a replica stops their growth in two steps. The alert [`RecallstoreIdsFillingMemory`](../docs/monitoring.md#alerts) fires before the first. Raise its limit then; a resized cgroup needs no restart.

| They exceed | And | The replica |
|---|---|---|
| 1/4 of the memory limit | It is near that limit without its cache, or would be with its whole budget in use. | Refuses writes of new ids with `overloaded`. Overwrites, deletes of stored ids, erases and the entries of peers pass. |
| 1/3 of the memory limit | It is nearer still, or they and the budget exceed the limit. | Commits only revocations and member changes, unless they wait behind another write of their origin. It soon answers `catching_up`. If its only ready peer needs it as the second copy, that peer answers `index_backlog` instead, and the replica still applies the writes in flight, so that revocations work. |

#### Requests and connections

The cache shrinks while requests use memory, and usual traffic needs little. These are the bounds that [no client can exceed](../docs/security.md#isolation-between-tenants):

| Part | At most | With a budget of 464 MiB (1 GiB of RAM) |
|---|---|---|
| Connections | 64 MiB plus 1/4 of the budget | 180 MiB |
| Streams of shared connections | As much | 180 MiB |
| HTTP/2 windows of 1 MiB; further connections get 64 KiB | 16 MiB plus 1/16 of the budget | 45 MiB |
| Small and large requests | 5/16 of the budget, but at least 80 MiB | 145 MiB |
| Oversized requests | Two | See below |

Only a search can be too large for a replica. Any other valid request fits, although it gets `overloaded` if [other requests keep it waiting](../docs/security.md#isolation-between-tenants) for 5 s. So the RAM must hold the largest two that clients send, beyond the budget. A search with `k` 1,000, or a batch of 1,000 updates, takes about 4 MiB with usual memories.
It takes about 130 MiB if each has 64 KiB of text, and the search 560 MiB if that text is all control characters, which JSON escapes.
A search gets `invalid_request` if it needs more than half of the RAM that the memory limit at the start leaves beyond the budget, and more than 48 MiB. That is 280 MiB with 1 GiB of RAM.

An assistant whose index does not fit in the cache is read from the disk in parts by each search. Give the cache 750 B for each memory of the largest assistant.
A third of that suffices for lists, counts and searches whose filter matches at most 1 in 64 memories. With 900 B, broad searches of over 13,000 memories get faster on x86-64. These figures assume short metadata, of which the index holds up to 2 KiB for each memory.

### Disk

| State | Space per memory | Example |
|---|---|---|
| After loading | 2.5 KB | 1.0 TB |
| Mean under sustained overwrites | 3.4 KB | 1.4 TB |
| Peak, while the whole index is merged | 4.0 KB | 1.6 TB |
| In addition: retained history (computed) | 2.6 KB for each overwrite within `history_retention_seconds` | 0.23 TB |
| In addition: retained tombstones | 0.33 KB per deleted or erased id, for up to two `tombstone_retention_seconds` | |

A tombstone also takes about 14 bytes of RAM. With the default retention, each delete per second therefore needs up to 0.4 GB of disk and 17 MB of RAM (computed).
At thousands of deletes a second, lower the retention to hours, and export deletions that often. Each replica then runs an erasure twice in a retention, which rewrites most of its files.

`garbage_percent` trades space for writes and CPU. With 400,000 memories that are overwritten uniformly:

| `garbage_percent` | Mean / peak space, relative to the live data | Written per overwrite | Maintenance CPU per overwrite |
|---|---|---|---|
| 10 | 1.84 / 2.22 | 16 KB | 38 µs |
| 20, the default | 1.99 / 2.29 | 10 KB | 21 µs |
| 40 | 2.30 / 2.57 | 7 KB | 13 µs |

At the default, the example writes 250 MB/s, or 22 TB in a day of peak traffic. Compare that with the drive's endurance rating.
The scrub's default of 4 MiB/s verifies 1.4 TB in four days.

### Bandwidth and recovery time

A replica receives 1.9 KB for each write, 47 MB/s in the example. Each entry enters a region about once.
A backlog crosses each link over eight connections. With Linux's default `net.ipv4.tcp_wmem`, they carry 32 MiB in each round trip, or 420 MB/s across 80 ms. Raise its maximum for more.

A catch-up or refill moves the same 1.9 KB per entry, and writes 2.5 KB. Merging the index adds 0.8 KB: during a refill, but after
a catch-up of up to 256 times `tail_bytes`. Until then, cold searches need more reads, and the directories up to 60 B of RAM per entry. The slower of the link and the disk sets the time. Measure the disk with a write of
30 GB or more, since many devices are several times faster for the first gigabytes.

| Event in the example | Data | To finish in | Needs |
|---|---|---|---|
| Heal of a 30-minute partition | 45 million entries | 60 s | 11 Gbit/s between regions; 2.5 GB/s of writes |
| Refill of a wiped replica | 400 million entries | 30 minutes | 4 Gbit/s; 1 GB/s of writes |
| Rebuild of the index, while serving | 400 million entries | 20 minutes | 1.8 GB/s of reads and writes together |
| Restart after a crash | Up to four tails, and the maps and directories | 30 s | 0.7 GB/s of reads |

## Details that the manual had until release 0.5.0

On twelve machines, an operation costs 10% more CPU if the clients do not [route directly](../docs/sharding.md), and 26% more with 1,000 client connections to each replica. HTTP/2 with JSON costs about 15% more than the framed protocol.

These were the exact bounds on the RAM of connections and requests:

| Part | At most | With 1 GiB of RAM |
|---|---|---|
| Connections, and as much for their streams | 64 MiB plus 1/4 of the budget | 180 MiB each |
| Large HTTP/2 windows | 16 MiB plus 1/16 of the budget | 45 MiB |
| Requests | 5/16 of the budget, but at least 80 MiB | 145 MiB |
| Oversized requests | Two, beyond the budget | |

A search with `k` 1,000 takes about 4 MiB with usual memories, and 130 MiB if each has 64 KiB of text.
It gets `invalid_request` if it needs more than 48 MiB and more than half of the RAM beyond the budget, which is 280 MiB with 1 GiB of RAM.
