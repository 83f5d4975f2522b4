# Where the time goes in release 0.4.0

These measurements of af7783c are the starting point of the work on shards, churn and CPU. The [comparison with other stores](starting-point-peers.md),
the [priced experiments](starting-point-cpu-experiments.md) and the [cliffs](starting-point-cliffs.md) belong to it.

## Twelve machines

Twelve 8-core machines (AVX2) in three regions, 80 ms apart, held 4 million memories with 1,317 MiB of RAM each, and six generators drove them with `tools/peak`.
They ran once as one cluster, and once as two independent clusters with half of the data and traffic each, which predicts two shards.
Each column is one run, with 1.5 to 5 of the 96 cores stolen by the host. All 909,000 verified answers of these runs and a third were right.

| Seconds 190 to 335, at 85,000 a second | One group of 12 | Two groups of 6 | The limit |
|---|---:|---:|---:|
| **CPU per operation, µs** | **391** | **273** | about 110 / 80 |
| Request threads | 223 | 174 | |
| Compaction and merges | 84 | 46 | |
| Commit and peers | 56 | 37 | |
| Flushes, conflicts and the rest | 28 | 15 | |
| Device reads per search | 2.5 | 1.1 | |
| Search p50 / p99 at the callers, ms | 4.9 / 34 | 3.5 / 31 | 3, one round trip |
| Write p50 / p99 at the callers, ms | 24 / 69 | 22 / 73 | 7, two round trips and two syncs |
| Failed or over 1 s | 0 | 0 | |

The CPU limit is the cost of [the model](../experiments/cost-model/README.md) with twelve or six copies, plus 10 µs for each device read. It is approximate, because the model ran on another processor and without TLS for clients.

| Later in those runs | One group of 12 | Two groups of 6 |
|---|---|---|
| A region was cut off for 60 s, and then lacked | 1.0 million entries | 0.5 million in each group |
| From the heal until half / 90% / all of the replicas had caught up | 15 / 30 / 30 s | All in about 15 s |
| Searches failed or over 1 s in that minute | 0.05% | 0.0001% |
| At 130,000 a second | Served, with a search p99 of 167 ms | Served, with 183 ms |
| At 170,000 | 21% of searches failed | 0.35% of all operations failed |
| Compaction and merges, from the second minute to the tenth, after those higher rates | 43 to 128 µs | 27 to 83 µs |
| Mean disk use over that time, with a constant live count | 13 to 21 GB | 6.5 to 9.6 GB |

- The machines computed, and did not wait for each other. Of eight cores, the mean machine of the first column spent 2.8 in the replica, 1.1 elsewhere (mostly virtual networking), 0.3 waiting for the disk and 3.4 idle.
- No part of a request dominates. In µs, the kernel took 55, h2 and hyper 31, copies and comparisons 17, tokens and filters 11, the index 11, the allocator 10, the server 10, the replica 8, storage 8, TLS 7, JSON 7 and others 17. The vector arithmetic took 6.
- The last replica to catch up was a slower machine, which needed 3.6 cores where the median needed 2.7. Its three neighbors advanced at its pace, probably because it was their relay. The links would have allowed 9 s.
- During the heal, uncounted memory rose to 540 MiB and halved the cache, and the conflict worker took three cores without any conflict.

## One machine, with the data in RAM

The figures are µs of CPU per operation, as medians of three alternating runs on a busy 32-core machine with 200,000 memories.

| Replicas, and operations a second | 0.4.0 | Cost model | Redis, approximate | Qdrant 1.18, batched writes | Target |
|---|---:|---:|---:|---:|---:|
| 12, at 40,000 | 252 | 91 | | | 165 |
| 6, at 20,000 | 223 | 72 | | | **140** |
| 12, at 3,000: the fixed cost | 1,287 | 257 | | | 520 |
| 3, at 3,000 | 388 | | 156 | 896 | 220 |
| 3, at 10,000 | 203 | 68 | 139 | Cannot | 125 |
| 3: the highest rate with a search p99 of 50 ms, on ten cores | 30,000 | | 10,000 | 5,000 | 50,000 |
| 3, at 1,000: the write p50, ms | 15 | | 8 | 9; 3 to 8 unbatched | 5 |
| One search of 100 / 3,000 / 300,000 memories, µs | 115 / 165 / 12,000 | | 65 / 195 / 500 at a recall of 0.7 | 550 / 890 / 1,900 at 0.97 | 65 / 110 / 5,000 |

## The targets

The limits are that 99.99% of operations succeed within 1 s, with a p99 at the callers of 50 ms for a search and 100 ms for a write. A replica has 96 MiB of RAM plus 320 B for each memory, page cache included.

| Benchmark | Set-up | Target |
|---|---|---|
| **Side by side** | As above | Its last column |
| **Steady state** | `tools.peak steady-state`, with all retentions scaled down like the data | Disk, RAM and CPU per operation are within 10% after ten turnovers of what they are after three. Compaction and merges take at most 25 µs per applied write on a small store, against 75 after eight turnovers today. |
| **Twelve machines** | As above, as one cluster of two shards, for ten minutes | **160 µs** in the last five minutes. **255,000 a second** within the limits. The search p99 at the replica is at most 5 ms. |
| **Growth** | Six of those machines, with 3 million memories at 60,000 a second, grow to twelve, once with a kill and a partition | Done in 10 minutes, within the limits apart from the faults, and with at most twice the p99. Afterwards load and bytes are within 20% of the mean. |
| **Ten times the rate** | Ten shards on sixty 8-core machines, with 20 million memories | **850,000 a second** for ten minutes within the limits, at no more than 1.15 times the CPU per operation of one such shard at 85,000. One assistant takes 1% of the traffic. |
| **The brief's replay** | In that run, cut a region off until it lacks 45 million entries, heal, and stop the writes. | **Identical search answers within 60 s.** Report the links' rates, and the time with the traffic still running. |
| **Full size** | **400 million memories of 3 million assistants,** in about 64 shards of six 1-core machines with 23 GB of disk each | The peak for ten minutes within the limits. Then indexes of 30 million vectors are deleted and rebuilt, with exact answers and unchanged vector ids. A revocation reaches all nodes in 2 s. |
| **Failures at load** | In each of the last three runs: kill a node, pause one, and lose a region for 60 s | 99.99% from the fault until 60 s after the recovery. Report the worst 10 s, and count apart the sessions whose writes only the lost region had. |
