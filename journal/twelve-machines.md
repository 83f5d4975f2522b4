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
