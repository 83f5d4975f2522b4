# Ten times the rate, and the replay

## The questions that one machine cannot answer

1. **Does one shard of six 8-core machines serve 85,000 operations a second for ten minutes,** through a kill, a pause, a lost region and a replay of 4.5 million entries? It is the reference, and a rehearsal at a tenth of the cost.
2. **Do ten such shards serve 850,000,** at no more than 1.15 times its CPU per operation, while one assistant takes 1% of the traffic?
3. **How long after a heal are all answers identical,** when a region lacks 45 million entries?
4. **Does paced polling pay on busy replicas with a real network,** where does a shard fail, and what do forwarding and 1,000 connections to each replica cost?

All runs had 8-core AMD EPYC machines with 1,317 MiB for each replica, three regions 80 ms apart, generators with six threads that routed directly, and builds with LTO. Each ran once.
"The five parts" are the machines' time in %: computing, network and other processes, disk, steal, and idle.

## The rehearsal: one shard on noisy hosts

The build was c88518b9. The hosts took 16 to 21% of the time, and half of one machine's for minutes. All 669,385 verified answers were right.

| One shard at 85,000 a second | Seconds 80 to 180 | 335 to 635 | A region is killed | A region is cut off |
|---|---|---|---|---|
| CPU per operation, µs | 174 | 217 | 289 | 215 |
| Search / write p99, ms | 261 / 545 | Failures | Failures | Failures |
| Failed or over 1 s | 0.07% | 2.5% | 35% | 3.0% |
| The five parts | 31 / 9 / 3 / 18 / 40 | 38 / 7 / 4 / 16 / 34 | 34 / 5 / 4 / 16 / 41 | |

The replay of 4.3 million entries took 36 s. The run cost a tenth of the large one, and showed three faults in time for it:

- **One slow replica failed requests although its neighbor was mostly idle.** In a shorter run, a replica lost 57% to its host and refused 57 requests a second, but 2,300 a second failed. The client refused them itself, and charged the move to the neighbor to a budget of 10%. Commit 22b4d509 changed that.
- **Two writes ended with `invalid_timestamp`** in an overload, as [at the full size](full-size-run.md).
- **Nothing slows writes when compaction falls behind.** The slowest machine's log grew to 16.5 GB, against 9 GB on the others, while its one compaction thread got 15% of a core. Merges then failed for lack of space for two minutes. It kept answering, and refused no write.

### Paced polling

Four runs alternated on six other machines, with 17 to 21% steal and 14,000 requests a second for each replica. All their 525,078 verified answers were right.

| Seconds 82 to 150 | Default | `poll_interval_us = 0` | Default | 0 |
|---|---|---|---|---|
| CPU per operation, µs | 184 | 182 | 179 | 188 |
| Search p50, ms | 17 | 8.2 | 8.9 | 7.8 |
| Failed or over 1 s | 0.4% | 2.3% | 3.0% | 1.0% |
| Succeeded of 105,000 / 130,000 / 170,000 offered later | | | 95,900 / 89,300 / 108,200 | 102,900 / 108,400 / 109,400 |

The difference is within the noise, so quiet hosts must still decide. A shard completed at most 109,000 operations a second, and had recovered 20 s after the overload.

### Forwarding and many connections

Those twelve machines then ran as two shards with 4 million memories, and 14 to 19% steal. All 239,951 verified answers were right.

| Seconds 80 to 150, at 85,000 a second | Direct | Half forwarded | 1,000 connections to each replica |
|---|---|---|---|
| CPU per operation, µs | 190 | 209 | 239 |
| Request threads / conflict worker | 122 / 2 | 146 / 2 | 155 / 12 |
| Search / write p99, ms | 81 / 193 | 149 / 273 | 92 / 210 |
| Failed or over 1 s | 0 | 0.016% | 0.008% |
| Hedged calls | 0.5% | 0.3% | 4.7% |
| Device reads per search | 0.9 | 0.7 | 1.8 |
| Uncounted memory, MiB | 151 | 152 | 274 |

The small clients hedge ten times as often, [though not because of their bursts](small-clients.md). A hedge finds a cold cache, and a hedged write gives the conflict worker two versions to compare.

## Ten shards

The build was 453c1903. Of 123 machines, the 99 with the least steal in a probe of one minute were kept: 60 replicas, 30 generators, and nine for one more shard that ran at the same time, as the reference.
In the probe, the median machine lost 5% and the worst 40%. The kept ones then lost 4% on average. They had AVX2. All 6,818,098 and 608,143 verified answers were right. The borrowing took 390 core-hours until here.

```sh
python3 -m tools.peak init --shards 10 --memories 20000000 --memory-limit-mb 1317 --threads 6 --tuning history_retention_seconds=36 \
    --steps 200000x30,850000x1150 --fault kill:r1-1@640+15 --fault pause:r2-2@700+15 --fault kill:r3@770+60 ... -- --hot-assistant-share 0.01
```

The retention is that of the reference. The tool's default follows the number of memories but not the rate, and would have kept five times as much history in each shard.

| | One shard, seconds 30 to 630 | Ten shards | One shard, 330 to 630 | Ten shards | The limit |
|---|---|---|---|---|---|
| Operations a second that succeeded | 85,000 | 848,650 | 84,992 | 847,369 | |
| **CPU per operation, µs** | **189** | **212** | **200** | **227** | 82 |
| Request threads | 124 | 141 | 129 | 148 | |
| Compaction and merges | 25 | 28 | 30 | 35 | |
| Commit and peers | 27 | 28 | 27 | 28 | |
| Flushes, conflicts and the rest | 13 | 15 | 14 | 16 | |
| Search p50 / p99 at the callers, ms | 5.3 / 60 | 14 / 403 | 5.3 / 63 | 14 / 8,000 | p99 of 50 |
| Write p50 / p99 at the callers, ms | 30 / 162 | 44 / 771 | 30 / 185 | 46 / 8,000 | p99 of 100 |
| Failed or over 1 s | 0.0005% | 0.83% | 0 | 1.6% | 0.01% |
| Without the hot assistant's generator: both p99s, and failed or over 1 s | | 155 / 369; 0.077% | | 142 / 354; 0.073% | |
| Device reads per search | 1.1 | 1.2 | 1.2 | 1.4 | |
| The five parts | 34 / 14 / 3 / 4 / 45 | 39 / 19 / 3 / 4 / 35 | 36 / 14 / 4 / 4 / 43 | 41 / 19 / 4 / 4 / 32 | |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one | Failed or over 1 s, without the hot generator |
|---|---|---:|---|---|---|
| Load | 27 / 33 / 34 | 2.9 | 21 / 15 / 3 / 5 / 55 | It waited for the generators. | |
| After a kill of 15 s | 16 | 0.9 | 22 / 11 / 2 / 0 / 65 | It waited for its sources. | 0.28% |
| After a pause of 15 s | 17 | 1.0 | 27 / 11 / 4 / 11 / 47 | The same | 0.29% |
| After a region was killed for 60 s | 54 / 58 / 61 | 4.3 | 25 / 14 / 3 / 2 / 56 | The same | 12% until its recovery; 11% without `behind_token` |
| **The replay of 45.8 million entries,** without traffic | **20 / 24 / 41** | 7.2 | 38 / 15 / 10 / 2 / 35 | It was in the hot shard, with more entries at 1.6 times the CPU for each. | 0.32% during the partition |
| The reference's replay of 4.5 million, with traffic | 49; 72 in the other direction | 7.7 | 50 / 19 / 3 / 1 / 26 | It was busy. | 0.40% from the cut on; 5.1% in the worst 10 s |

- **The rate and the cost meet their targets.** An operation costs 1.12 times that of one shard, or 1.14 times in the last five minutes. The difference is in the request threads and the network, probably because a replica serves 60 connections instead of 6, so that fewer requests share a packet or a wake-up.
- **The replay meets its target.** The region's replicas received up to 230 MB/s each, and sent up to 370 MB/s. All members were identical after 41 s. The generators then searched every member, after verifying their other answers, and got the exact results.
- **The latency limits are missed, because the machines are too full.** They were 60% busy, of which a third is the virtual network, and 0.7 request threads waited for a core on average. Even the reference, at 50%, misses both p99s. Two shards on twelve machines have room.
- **A shard at 85,000 a second cannot lose a region.** The other four replicas then had 4.6 cores each beside their network, and made 3.1 reads per search for assistants that they had not cached. They completed 726,000 a second in all.
  The worst 10 s failed or delayed 25%. The returning region then needed a minute for 1.5 million entries in each shard, with idle cores, because busy sources pace their backlogs. That prolongs the overload which the pacing reacts to.
- **Maintenance follows a heal all at once.** In the reference, every replica took 1.5 to 2 more cores for 25 s when the catch-up had ended. Merges, the scrub and the conflict worker took 0.7 of those and requests as much, and up to 7% of the operations failed.
- **The hot shard tipped over at second 510, and stayed overloaded for ten minutes.** Until then it had served the assistant's 8,500 operations a second. Afterwards that assistant's generator ran up to 10 s late, so all its operations count as slow.
  About 1,500 writes a second ended as unknown and 6,000 searches as `overloaded`. The shard's replicas refused about 500 a second each. The busiest answered 16,000 with 3.2 cores of request threads, where it had answered 22,000 with 2.9, and its reads per search rose to 2.9.

### The hot assistant's collapse is in the client

The first guess was that the hot shard had run out of CPU and could not work its backlog off. One more shard tested that, with 0124bd5f on nine new machines with 2% steal.

```sh
python3 -m tools.peak init --memories 2000000 --memory-limit-mb 1317 --threads 6 --steps 20000x10,93000x110,150000x30,93000x150 ... -- --hot-assistant-share 0.091
```

| Seconds 170 to 290, after a burst of 30 s | The hot assistant's generator | The other two |
|---|---|---|
| Failed or over 1 s | All | 0.03% |
| Search p99 in periods of 15 s | Over 11 s | 155 to 522 ms |

So the guess was wrong: the same replicas, which were 43% idle, answered the others. The hot generator's six threads were half idle too. The top of its profile was `WriteRanges::insert_range` and `ShardParts::merge_response`, with 0.6 cores, and then `memmove` with 0.2.
Those run under the one mutex of a session's token, and one session has 80% of the assistant's requests. For each response, `select_necessary_parts` merges all pairs of the token's parts and scans the omitted ones, whose number follows the requests in flight.
A delay thus makes each response dearer, which prolongs the delay. That the threads wait for this mutex is inferred from the code, and the fault was [fixed later](concurrent-session-token.md). The run was stopped before that generator had verified its answers.

At ten shards, the hot assistant's generator also verified for 170 s longer than the others, which cost 37 core-hours. `--verify-max-writes 20000` avoids that.
