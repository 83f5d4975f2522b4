# The peak on twelve machines

Twelve replicas on one machine with their data in RAM served the peak. With a machine for each replica and more data than RAM, release 0.2.0 (87eef17) refused
3% to 44% of the searches.

**The question that one machine cannot answer:** do the clients' reactions to slow replicas, and the loss or return of a region, keep the cluster overloaded?
That needs twelve disks and twelve page caches, and clients that can move between them. On one machine the replicas share one disk, which is the bottleneck first.
Everything else is measured in the steady state, on one machine.

## The prototype

[prototype.patch](../experiments/twelve-machines/prototype.patch) applies to 87eef17. It has one large cache that writes update, P-256 certificates, and hedges after 1 s
instead of 20 ms. Each row is one run of 100 s at 85,000 operations a second, on 8-core machines with 1,317 MiB and 4 million memories. The data still grew, sessions
used all regions, and there was no delay between them. Rows compare only within one set of machines.

| Machines | Variant | Searches refused | Reads per search | Operations/s per core |
|---|---|---:|---:|---:|
| AVX-512, 5 to 8 of 96 cores stolen | 0.2.0 | 2.9% | 5.5 | 2,880 |
| | Cache with the library's eviction | 0.3% | 3.7 | 3,380 |
| | Cache with eviction by disk time saved | 0 | 3.0 | 3,590 |
| AVX2, 15 to 24 stolen | 0.2.0 | 44% | 7.1 | 1,560 |
| | P-256, at most two new connections at a time | 40% | 7.0 | 1,600 |
| | The same with the cache | 19% | 6.0 | 1,930 |
| | Cache and P-256 | 3.0% | 5.2 | 1,820 |
| | Cache, P-256 and late hedges | 0 | 2.6 | 2,770 |
| AVX-512, 6 to 11 stolen | 0.2.0 | 4.7% | 6.4 | 2,480 |
| | Late hedges | 0.3% | 4.4 | 3,450 |
| | Cache, P-256 and late hedges | 0 | 2.45 | 4,170 |
| | The same, with a region killed for 60 s | 0.5% | 3.5 | 3,560 |
| | The same, for 60 s at 170,000 | 1.4% | 2.7 | 4,280 |

The limit on new connections made things worse. In a run of 400 s, 11 of the prototype's 12 replicas ran out of memory, because each compaction pass needed more than
the last. An unchanged 0.2.0 was killed after ten minutes.

The [read model](../experiments/twelve-machines/read-model) predicted these reads per search. It omits writes and maintenance, and measured figures were a third higher.

| Each row adds to the one above | Steady | Region lost | No affinity |
|---|---:|---:|---:|
| The two caches of 0.2.0 | 4.9 | 6.4 | 9.4 |
| One cache of 800 MiB | 2.1 | 4.5 | 8.1 |
| Writes update cached assistants | 1.9 | 4.4 | 7.8 |
| Eviction by disk time saved per byte | 1.4 | 3.8 | 5.1 |
| All flushed entries sorted by assistant | 0.6 | 1.3 | 1.6 |

## The benchmark

[tools/peak](../tools/peak/README.md) differs from those runs in three ways.

- **The live count is constant.** A delete without a target used to become an add. Now each session's count moves at most four from the loaded one, equally far in both directions.
- **Generators belong to a region,** so a region can be cut off with its clients. Choosing each session's replica at random among four would have made the cache's job
  easier: a replica would see 19% of the assistants instead of 23%. So an assistant's three sessions take three different replicas, and each replica sees 25%.
- **One run has several rates and faults.** Loading takes minutes on 21 machines, so generators report each second's histogram, and any range is summarized afterwards.

## The first run of the product

Build f877535, on AVX-512 machines with 80 ms between regions and 2 to 4 of 96 cores stolen. One run had ten minutes of the peak, two faults, and twice the peak.
Some disks filled, so the generators never converged or verified their answers. The results of seven of the nine were then lost by mistake, so the callers' columns cover two.

| Seconds | Event | Searches refused or over 1 s | Search p99, ms | Reads per search | Answers per core | Greatest disk use, GB |
|---|---|---:|---:|---:|---:|---:|
| 45 to 645 | The peak | 0 | 24 | 2.58 | 2,400 | 21.2 |
| 648 to 778 | A region killed for 60 s | 0.72% | 416 | 4.40 | 2,130 | 24.0 |
| 778 to 900 | Another cut off with its clients for 60 s | 0.33% | 130 | 3.82 | 1,940 | 25.4 |
| 930 to 990 | 170,000 a second, with full disks | 61% | | 7.04 | 1,810 | 25.6 |

- **The faults miss 99.99%.** Nearly all failures were `overloaded`: at the kill, at the region's return, and at the heal. There were none while the region was cut off. Each event raised the reads per search to 4.2 to 4.9, and the disks' mean read time by up to twice.
  The second fault already met full disks. No second design was built yet. Candidates are to pace a returning replica's catch-up by its read latency, and to let a refused search wait instead.
- **Six replicas never recovered from their full disks.** Peers' entries may use half of the reserve, which left 38 MB, and one rewritten segment needs up to 76 MB. Each freed byte went to the backlog at once.
  The default reserve is now four times as large. That was not tested at this scale.
- **The cost per operation rises for as long as the run lasts,** from 2,950 to 2,100 answers per core. Merges and compaction grow from 4 to 11 cores, because every pass reads the rows of all deleted ids and idempotency keys.
  Segment maps (80 MiB), row filters (64 MiB) and uncounted memory (300 MiB) displace the cache. [The packed blocks](deleted-ids.md) address the first two.
- Event loops were sampled for blocking calls for 80 s. Four samples had one: a buffered read of rows that waited for the device's queue, and a deleted file's last close.
  In the steady state before `O_NOATIME`, refusals had come every 35 s. Whether access times caused those was not established.

**Compaction throttled** to 8 MB/s, in the steady state on an 8-core machine with 400,000 memories: for 90 s at the peak, 67% of the writes were refused as `index_backlog`, and 10 s after the rate fell, all searches were under 3 ms again.
But 0.34% of the searches were refused as `overloaded`, all in the first 20 s, when the generator on the same machine also lagged. All 88,910 verified answers were right, and the watermarks were equal after 0.1 s.

## The second run

The same build on the same machines, 33 minutes later, when more cores were stolen. All nine generators reported, and 411,258 verified answers were right.

| Seconds | Completed per second | Searches refused or over 1 s | Search p99, ms | Reads per search | Per core | Stolen cores |
|---|---:|---:|---:|---:|---:|---:|
| 45 to 645 | 84,964 | 0.049% | 98 | 2.73 | 2,280 | 6.1 |
| 345 to 645 | 84,954 | 0.097% | 142 | 3.08 | 2,070 | 7.1 |
| 650 to 690, at 170,000 | 93,482 | 62% | | 6.15 | 1,740 | 8.6 |
| 695 to 720, at 85,000 again | 83,442 | 2.2% | | 4.86 | 1,790 | 9.2 |

No search was refused in the first 540 s, with a p99 of 37 to 56 ms in each minute up to the eighth. Refusals began when ten cores were stolen, and a disk filled in the same five minutes; the two were not separated.
So the required ten minutes without a refusal are **missed** in this run, and met in the first only by the two generators that reported.

Under overload, uncounted memory rose from 280 to 670 MiB and took 60% of the cache, which doubled the reads per search. **That is a feedback loop:** the cluster had not recovered 30 s later.
What holds that memory was not measured. Queued requests are the likely cause.

0.2.0 was not run on these machines. Its earlier 2,500 to 2,900 per core came from runs of 100 s on others, and this build had 2,950 in its second minute. So no gain per core is shown.
