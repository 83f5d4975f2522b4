# Two shards on twelve machines

## The questions that one machine cannot answer

1. **What does the main job cost as one cluster of two shards, and where does it fail?** The earlier figure of 273 µs came from two independent clusters of release 0.4.0. Shards, token parts, keyword data and
   batched replication came later. The answer needs twelve disks and page caches, TLS, and 80 ms between regions. Release 0.4.0 runs on the same machines, because machines differ twofold.
2. **Is the [higher p99 on one shared disk](main-job-after-shards.md#a-regression-that-these-rates-missed) also there with a disk for each replica,** and are more commits its cause?
3. **Why is the callers' p99 [30 times the replicas' own](sharded-rehearsals.md#sixteen-shards-on-96-machines) on machines with one core?** Six of those run beside the twelve, and the generators now count hedges and retries.
4. **What limits a heal:** the links, the replicas' cores, or their memory?

## The first run

Twelve 8-core machines (AMD EPYC with AVX-512) had 1,317 MiB each and held 4 million memories. Twelve generators with six threads each routed directly, with HTTP/2 and TLS. Both builds had LTO, and each ran once.
The two shards were 7e5f39f2, and the one group of twelve was release 0.4.0, twenty minutes later. All 835,986 and 347,339 verified answers were right.

```sh
python3 -m tools.peak init --shards 2 --memory-limit-mb 1317 --threads 6 --fault kill:r1-1@630+20 --fault pause:r2-2@715+20 \
    --steps 20000x20,85000x920,130000x40,170000x40,210000x40,255000x40,300000x30,85000x80 ...
```

| At 85,000 a second | 0.4.0, seconds 220 to 420 | Two shards, the same seconds | Two shards, 320 to 620 | The limit for two shards |
|---|---:|---:|---:|---:|
| **CPU per operation, µs** | **348** | **234** | **242** | 81 |
| Request threads | 183 | 155 | 160 | |
| Compaction and merges | 89 | 33 | 34 | |
| Commit and peers | 49 | 31 | 32 | |
| Flushes, conflicts and the rest | 27 | 15 | 16 | |
| Device reads per search | 2.7 | 1.2 | 1.3 | |
| Search p50 / p99 at the callers, ms | 3.4 / 31 | 3.0 / 36 | 3.3 / 42 | One round trip |
| Search p99 at the replica, at most, ms | 10 | 2.5 | 5 | |
| Write p50 / p99 at the callers, ms | 21 / 74 | 21 / 60 | 22 / 71 | 7 |
| Failed or over 1 s | 0 | 0 | 0 | |
| Computing / network and other processes / disk / steal / idle, % | 32 / 14 / 4 / 7 / 44 | 22 / 13 / 2 / 5 / 59 | 22 / 13 / 2 / 6 / 57 | |
| Commits / device flushes of all replicas, per write | 0.07 / 0.12 | | 0.10 / 0.12 | |
| Hedges, % of calls | 0.22 | | 0.19 | |
| Cache / uncounted memory, MiB | 694 / 312 | | 834 / 208 | |

| Offered a second | 130,000 | 170,000 | 210,000 | 255,000 | 300,000 | 85,000 again, after 10 s |
|---|---|---|---|---|---|---|
| Two shards: succeeded | All | All | 205,700 | 209,500 | 168,900 | All |
| CPU per operation, µs | 232 | 209 | 239 | 272 | 335 | 300 |
| Search / write p99, ms | 33 / 101 | 41 / 136 | Failures / 621 | Failures / 738 | Failures | 50 / 110 |
| Device reads per search | 1.6 | 1.6 | 2.1 | 3.0 | 4.1 | 2.1 |
| Cache / uncounted memory, MiB | 780 / 208 | 753 / 222 | 682 / 291 | 626 / 330 | 535 / 395 | 698 / 238 |
| Idle, % | 44 | 35 | 20 | 11 | 10 | 46 |
| 0.4.0: search / write p99, ms | 125 / 354 | 0.9% failed | | | | |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one | Failed or over 1 s |
|---|---|---:|---|---|---:|
| Load | 20 / 23 / 23 | 2.8 | 24 / 14 / 3 / 4 / 56 | It waited for the generators. | |
| After a kill of 20 s | 3 | 0.3 | 20 / 8 / 4 / 4 / 63 | | 0 |
| After a pause of 20 s | 3 | 0.2 | 11 / 5 / 1 / 0 / 83 | | 0 |
| After a region was cut off for 60 s, with its clients | 12 / 14 / 14 | 0.9 | 38 / 15 / 4 / 5 / 38 | It waited for its link. | 0 |

- **Sharding gives a third of the CPU back, and the target of 160 µs is missed.** The request threads have two thirds of the cost, and their profile is flat: 30% of it is the kernel, and the hottest function of ours has 1.5%.
  For 7,100 requests a second, a replica made 7,550 `writev`, 6,800 `recvfrom`, 5,300 `cachestat`, 3,650 `epoll_wait` and 3,400 `getrusage` calls.
- **It fails at 210,000 a second, for lack of CPU.** The replica then has five of eight cores, the virtual network takes 1.5, and the request threads wait four cores' worth for one. Beyond that, throughput falls by a fifth, because the cache shrinks and retries spread each assistant over more replicas.
  It recovered unaided, but with a cold cache and a backlog of compaction.
- **One TCP connection limits the heal.** The receivers applied a flat 63,000 entries a second, or about 60 MB/s, with an index backlog of 0.2 and idle cores. That is close to Linux's largest default send buffer, 4 MiB, in each round trip of 80 ms. The other shard reached 95,000.
  The links were up 2 s after the heal. The earlier guess that a heal takes the cache did not hold here: uncounted memory rose only to 279 MiB.
- **The regression of the shared disk is absent.** Each replica made 200 commits a second at any rate that it could serve. The disks were nearly idle, so the write p50 of 22 ms is the pacing of commits, and not their cost.
- **Tombstones take the cache.** The segment maps and row filters of one replica had 36 MiB after five minutes, 78 after ten and 165 after twenty.

### The p99 at the callers is the hosts' steal

Six 1-core machines held 125,000 memories in RAM, and served 1,330 and then 2,660 operations a second. Each second was classed by the machine that lost most time to its host.

| Search / write p99 in ms, when that machine lost | Under 5% | 5 to 15% | 15 to 30% | More |
|---|---|---|---|---|
| 7e5f39f2, at 1,330 | 7 / 18 | 16 / 46 | 12 / 30 | 24 / 48 |
| 7e5f39f2, at 2,660 | 11 / 23 | 15 / 33 | 17 / 37 | 78 / 125 |
| 0.4.0, at 1,330 | 6 / 15 | 9 / 23 | 11 / 30 | 30 / 68 |
| 0.4.0, at 2,660 | 12 / 25 | 23 / 44 | 16 / 34 | 44 / 96 |

The guess that hedges to another region end those waits was wrong: under 0.7% of the calls were hedged, and at most 0.003% to another region. A request waits in the socket while its machine does not run, where the replica's own histogram cannot see it.
On the 8-core machines, the twelve generators' search p99 was between 13 and 92 ms with a median of 22, although they used the same replicas, so their own hosts matter too. The summary now shows that spread.

## The questions of the second run

The framed protocol, a cheaper read path, new commit pacing and striped links have changed the answers above, and `cluster grow` now exists.

1. **What do they gain at 85,000 a second, and where does the cluster fail now?** Release 0.4.0, HTTP/2 and forwarded requests run on the same machines.
2. **Does the heal pass one connection's limit?**
3. **How long does a growth from six machines to twelve take under load, and what do callers notice?** The copy, the split and the cleanup compete for each machine's own disk and 1,317 MiB, and one run has a real partition.
   On one machine, a cluster that 0.4.0 had created grew in 21 s with 60,000 memories, through a kill and a paused region, and all 17,702 verified answers were right.
4. **What does a generator cost at the 21,000 operations a second that each of forty must send?** Its cost is wake-ups and packets, which loopback hides.

## The second run

The build was 31220272 with LTO, on other machines with nine generators. Their hosts took 14 to 19% of the time, and about 40% of two replicas', which were the two members of one shard in one region. So these figures compare only with each other.
Each column is one run, and all 1.2 million verified answers were right. [The growth](growth-under-load.md) ran on further machines at the same time.

| At 85,000 a second, seconds 80 to 170 | Framed, direct | `poll_interval_us = 0` | HTTP/2 and JSON | Half forwarded | 0.4.0, one group |
|---|---:|---:|---:|---:|---:|
| **CPU per operation, µs** (the limit is 80) | **223** | **223** | **261** | **260** | **379** |
| Request threads | 140 | 144 | 180 | 178 | 232 |
| Search p50 / p99 at the callers, ms | 7.2 / 74 | 3.9 / 71 | 5.8 / 81 | 13 / 403 | 8.2 / 239 |
| Write p50 / p99 at the callers, ms | 34 / 273 | 27 / 185 | 31 / 220 | 42 / 1,000 | 33 / 677 |
| Failed or over 1 s, % | 0.036 | 0.005 | 0.033 | 0.51 | 0.20 |
| Steal, % | 18 | 15 | 14 | 19 | 18 |

| The framed run | Seconds 190 to 300 | 320 to 620 | 130,000 | 170,000 | 210,000 | 255,000 | 300,000 | 85,000 again |
|---|---|---|---|---|---|---|---|---|
| Failed or over 1 s, % | 0.001 | 0.005 | 0.09 | 0.41 | 11 | 37 | 46 | 0.001 |
| CPU per operation, µs | 242; 420 with 0.4.0 | **255** | 277 | 250 | 278 | 329 | 328 | 339 |
| Search / write p99, ms | 50 / 193 | 60 / 220 | 193 / 545 | 459 / 621 | Failures | Failures | Failures | 74 / 177 |
| Device reads per search | 1.3 | 1.4 | 1.8 | 2.1 | 3.0 | 4.0 | 4.3 | 2.8 |

In seconds 320 to 620, the machines spent 23% computing, 12% on the network and other processes, 2% on the disk, 17% stolen and 46% idle. Of the 255 µs, the request threads took 152, compaction and merges 46, commit and peers 38, and the rest 19.

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one | Failed or over 1 s |
|---|---|---:|---|---|---:|
| Load | 28 / 42 / 42 | 2.8 | 17 / 9 / 4 / 14 / 57 | 28% steal | |
| After a kill of 15 s | 2 | 0.2 | 23 / 9 / 4 / 6 / 58 | | Under 0.001% until the pause |
| After a pause of 15 s | 9 | 0.4 | 11 / 6 / 1 / 17 / 64 | Its source was overloaded. | 0.20% |
| After a region was cut off for 60 s | 9 / 10 / 10 | 0.8 | 40 / 16 / 6 / 7 / 31 | 13% steal | 0.025% |

- **The cost is 58% of release 0.4.0's on the same machines, against 67% in the first run, and three times the limit.** The framed protocol gives 38 µs by itself. What stands in the way of 160 µs is still the request threads, and then compaction, which doubles as tombstones accumulate.
  The same build took 177 µs on the growth's machines with 600,000 memories, which fit in RAM, in a run of 40 s.
- **The pacing of polls gained nothing here.** The mean event loop has 890 requests a second, which is below its threshold. The lower p50 without it may be the pacing of the busiest loops, or the lower steal.
- **A forwarded request costs about 75 µs more,** and it needs two machines that are not stalled, which multiplied the p99 by five.
- **The stripes lifted the heal's limit,** to between 90,000 and 160,000 entries a second. Three of its ten seconds passed before the links were up and sending. The replay of 4.5 million entries in each shard would take 30 to 50 s at those rates.
- **The pause failed operations because its neighbor had no capacity to spare.** That replica lost half of its time to its host, served the whole region, and was also the source of the catch-up, which reached only 35,000 entries a second. Nearly all failures came after the paused replica had resumed.

### The generator

| At 20,000 operations a second on an 8-core machine, µs per operation | The process | With its machine's networking |
|---|---:|---:|
| Six threads | 92 | 133 |
| Three threads | 76 | 121 |
| Three threads that sleep 500 µs between rounds | 59 | 100 |

At 9,400 a second and with six threads, it took 126 / 212 µs with the framed protocol and 150 / 248 with HTTP/2. So its cost falls with the load of a thread: an idle one wakes twice for each operation, with cold caches.
The sleep adds 0.6 ms to the median start delay and about as much to the answer, so it is off by default. On one machine, a tenth of the generator's samples were one cache miss in mimalloc's free list, and jemalloc saved 3 to 6% in two pairs of runs.

The first summary also showed the TCP segments of each machine, 55,000 a second. Most were the virtual network's own, and a replica sent about one packet for each request, so that figure was removed.

## The third run

**The question:** the client's failover, the resumed searches, and cheaper commits and compaction have changed since. Does the cluster now meet the limits on quiet hosts, also through the loss of a region, and where does it fail?

The build was 0124bd5f with LTO. The machines had AVX2, and were the quietest of [a larger set](ten-times-the-rate.md#ten-shards). Nine generators sent the traffic, and all 692,495 verified answers were right.

| | Seconds 20 to 620 | 320 to 620 | 130,000 | 170,000 | 210,000 | 255,000 | 85,000 again, after 15 s |
|---|---|---|---|---|---|---|---|
| **CPU per operation, µs** (the limit is 80) | **203** | **213** | 221 | 224 | 204 | 227 | 248 |
| Search p50 / p99 at the callers, ms | 3.3 / 30 | 3.1 / 16 | 4.3 / 42 | 5.5 / 386 | 6.6 / 96 | Failures | 3.4 / 20 |
| Write p50 / p99 at the callers, ms | 21 / 63 | 21 / 48 | 27 / 155 | 31 / 958 | 41 / 297 | 210 / 707 | 23 / 57 |
| Failed or over 1 s | 0 | 0 | 0 | 0.28% | One operation | 5.9% | 0 |
| Device reads per search | 1.0 | 1.1 | 1.2 | 1.4 | 1.3 | 2.0 | 1.4 |
| Computing / network and other processes / disk / steal / idle, % | 19 / 15 / 2 / 2 / 63 | 19 / 15 / 2 / 1 / 62 | 31 / 17 / 3 / 4 / 45 | 41 / 18 / 3 / 6 / 33 | 46 / 20 / 4 / 3 / 28 | 58 / 21 / 5 / 2 / 14 | 23 / 15 / 2 / 4 / 56 |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | Failed or over 1 s | Without `behind_token` |
|---|---|---:|---|---:|---:|
| Load | 25 / 35 / 35 | 2.9 | 19 / 12 / 4 / 5 / 60 | | |
| After a kill of 15 s | 4 | 0.2 | 19 / 6 / 3 / 0 / 72 | 0.0005% | 0.0005% |
| After a pause of 15 s | 2 | 0.3 | 13 / 6 / 6 / 0 / 75 | 36 operations until the next fault | 0.002% |
| After a region was killed for 60 s | 10 / 22 / 22 | 1.4 | 18 / 9 / 4 / 13 / 56 | 0.061%; 0.34% in the worst 10 s | 0.001% |

- **The limits hold at the peak, and through each fault apart from the sessions whose writes only the lost region had.** The search p99 at the replica was at most 5 ms. While the region was lost, the callers' p99 was 105 / 297 ms, since a third of them were 80 ms away.
- **The 160 µs are missed.** Of the 213, the request threads take 141, commit and peers 33, compaction and merges 25, and the rest 14. The request threads stand in the way, and their profile is still flat.
- **The 255,000 a second are missed for lack of CPU,** but the cluster now completes 241,000 there, where the earlier runs fell to 209,500 and 162,900 on other machines. The slow operations at 170,000 coincide with one replica whose request threads waited four cores' worth, and 6% steal.
