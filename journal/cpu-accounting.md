# Accounting for the main job's CPU

A cost model that does only the main job's essential work (int8 scan, exact rescoring, twelve synced copies, real sockets) needs 71 µs of CPU per
operation. The release (d1186ad) needs 189 µs, and commit 7790802 about 211. The product's profile is flat ([main-job-cost.md](main-job-cost.md)), so it
did not show which parts make the difference, or where the replica's types should be divided.

## Method

Twelve replicas and the generator ran on a 32-core machine (AMD EPYC, AVX2, virtual), with 200,000 memories in RAM, default settings and 40,000
operations a second. An operation is 0.71 searches and 0.29 writes, so it causes 3.5 applied entries. All figures are µs of replica CPU per operation.

- **From the model upward.** One build of a copy of the model had each part of the product behind a run-time switch. It linked the product's parser, renderer,
  tokens, index, row table, log and entry cache. Its threads and messages imitated the product's, on tokio, hyper and rustls. All processes changed switches
  together every 200 ms, up and down the list, ten times for each configuration. The first 38 ms after a change were discarded. Neighboring configurations thus saw the same host and data.
- **From the product downward.** A copy of 7790802 read the thread's CPU clock around 28 code regions, for one call in 16. These timers cost 5.7 µs.
  Thread totals, context switches and page faults came from `/proc` over 15 s, and system calls from `perf stat` over one further second.

Each of five rounds ran the release, 7790802, the unchanged model and the model with switches, in that order. The tables give the means of rounds 2 to 5.
Round 1 was the first use of the machine's memory, and is shown apart. The product's command was:

```sh
recallstore-bench run --regions 3 --replicas-per-region 4 --memories 200000 --rate 40000 --warmup-seconds 2 --seconds 17 --verify-one-in 50
```

## The price of each part

Each switch is added to those above it, so its price depends on the order.

| Part | µs | Range | Round 1 | Sum |
|---|---:|---:|---:|---:|
| The model, without its flush thread | 71.6 | 69.8 to 73.6 | 75.0 | 71.6 |
| One request per connection at a time | 1.3 | -0.2 to 1.9 | 3.1 | 72.9 |
| Three eager peers and 20 ms batches, instead of one and 100 ms | 6.6 | 5.9 to 7.4 | 5.9 | 79.5 |
| A peer thread with tokio and TLS; entries applied on the commit thread | 14.6 | 12.6 to 15.8 | 18.4 | 94.1 |
| Ticks, heartbeats and progress messages to every origin | 7.8 | 7.0 to 8.5 | 5.8 | 101.9 |
| Log appends through the page cache, instead of direct writes | 2.7 | 1.9 to 3.4 | 21.5 | 104.6 |
| Fresh pages for new entries | 3.7 | 3.1 to 4.0 | 22.1 | 108.3 |
| A tokio event loop for clients | 3.4 | 0.7 to 8.1 | -1.4 | 111.7 |
| HTTP through hyper | 13.0 | 12.1 to 13.5 | 14.1 | 124.7 |
| Parsing JSON, base64 and filters | 7.3 | 6.7 to 8.1 | 8.1 | 132.0 |
| Keys, tokens and snapshots | 4.7 | 2.8 to 6.2 | 4.8 | 136.7 |
| Real entries, index, views and filters, instead of the model's store and its fresh pages | 15.4 | 14.4 to 16.4 | 1.8 | 152.1 |
| The entry cache and log reads, instead of pointers | 12.4 | 11.5 to 13.3 | 25.2 | 164.5 |
| The row table | 7.4 | 6.3 to 8.6 | 8.8 | 171.9 |
| Rendering JSON | 6.4 | 5.5 to 7.2 | 4.5 | 178.3 |
| *Measured in the product:* routing, admission, memory accounting, metrics and the rest of the handler | 13.3 | | | 191.6 |
| Validation, write planning and token updates, beyond the model's | 5.8 | | | 197.4 |
| Flush thread; the merge threads were idle | 7.2 | 6.7 to 7.7 | 8.4 | 204.6 |
| Conflict counter thread | 6.4 | 6.3 to 6.5 | 7.9 | 211.0 |
| Scrub 1.5, compaction 1.0, blocking pool 0.8, tick beyond the model's 2.1 | 5.4 | | | 216.4 |
| Timers, beyond the 3.5 in the rows above | 2.2 | | | 218.6 |
| **Unattributed** | **-1.4** | | | **217.2** |

The small remainder is partly luck: it is +2.1 on the request threads, +2.8 on the commit thread and -6.4 on the peer thread, where the imitation
costs more than the product. So the three rows about peers may be 6 µs too high together, and the gain of moving peers to the loop with them.

### By thread

Each cell has CPU µs (of that in the kernel), then context switches, system calls and page faults per operation.

| Threads | Unchanged model | Release | 7790802 with timers, CPU only |
|---|---|---|---|
| Requests; in the model also peers and applying | 59.2 (37.2); 0.92; 3.03; 0.03 | 121.1 (39.1); 0.58; 3.86; 0.41 | 132.5 (43.7) |
| Peer | | 37.5 (16.5); 0.28; 0.92; 0.52 | 38.4 (16.8) |
| Commit | 8.2 (6.5); 0.19; 0.15; 0.09 | 23.8 (12.7); 0.21; 0.26; 0.33 | 26.6 (13.7) |
| Others | 3.9 (1.2); 0.02; 0.03; 0.00 | 6.7 (2.5); 0.05; 0.17; 0.26 | 19.7 (7.4) |
| All | 71.2 (44.9); 1.13; 3.2; 0.12 | 189.1 (70.8); 1.12; 5.2; 1.5 | 217.2 (81.6) |

### By code region, in the product

| Subject | Regions |
|---|---|
| Client sockets | Write 24.9, read 4.1. The model, peers included: 20.7 and 5.1. |
| HTTP | hyper and the connection 13.8, handler 13.3, rendering 7.9, parsing 5.0 |
| Session | Tokens 3.2, loading and publishing snapshots 1.5, key 0.6 |
| Vector arithmetic | Scan 6.2, rescoring 4.8, query set-up 3.1. The model's whole search: 14.4. |
| Finding the data | Entry cache hits 8.3, loading and advancing views 8.1, selecting slots by filter 6.6, log reads 3.7, cache inserts 1.8 |
| Commit | Append and sync 10.7, bookkeeping and wake-ups 7.3, preparing and submitting 5.1, the `synced` file 1.5 |
| Applying | Rows 6.8, index records 4.7, protocol messages 2.8, checksums 1.4 |

## Thread designs

These are variants of the model with all parts (178.3 µs). Their latencies were not measured apart.

| Variant | µs | Change | Context switches |
|---|---:|---:|---:|
| One request loop, a peer thread and a commit thread, as in the product | 178.3 | | 1.34 |
| Two request loops that share the connections | 192.2 | +13.9 | 1.64 |
| One request loop that wakes at most once a millisecond | 171.6 | -6.7 | 1.07 |
| One loop for requests, peers and applying; the commit thread only stamps, derives local records, writes and syncs | 160.2 | -18.1 | 0.91 |
| The same, waking at most once a millisecond | 145.5 | -32.8 | 0.50 |
| The same, with one eager peer and 100 ms batches | 134.9 | -43.4 | 0.52 |

## All runs

| Round | Release | 7790802 with timers | Unchanged model | Model with all parts |
|---|---:|---:|---:|---:|
| Trial on another new machine, without fat LTO | | 290.5 | 74.5 | 237.4 |
| 1 | 237.0 | 218.1 | 72.3 | 217.7 |
| 2 | 188.1 | 215.8 | 72.2 | 182.9 |
| 3 | 197.7 | 217.7 | 69.1 | 178.3 |
| 4 | 190.1 | 218.1 | 69.7 | 174.3 |
| 5 | 180.6 | 217.1 | 73.9 | 177.8 |

Each product run verified over 10,000 answers, and none was wrong. The models' answers are not verified. CPU steal was at most 0.26 cores. In the trial, the
product served only 36,000 a second, with a search p99 of 1.3 s. In the rounds its search p99 was 1.9 to 3.0 ms, except 8.3 ms in the release's first run.

**Without its timers, 7790802 needs 12% more CPU than the release:** 6.4 µs for the conflict counter, 6.3 on the request threads, 5.6 for flushes and 2.5 for commits.
The cause of the flush increase was not found.

Not measured: 85,000 operations a second, data beyond RAM, Redis, and steady-state compaction. A 15 s run has about one flush and no merge. While the model loaded
its data, assistant by assistant, the product's code took 1.05 µs per entry to flush and 0.67 to merge. That would be 3.7 µs per operation, and 2.4 for each merge level.

## Wrong guesses

- **That the kernel and wake-ups are the difference.** The release and the model switch context equally often, and 92 of the 118 µs between them are user time.
- **That multiplexed connections are needed.** One request per connection costs 1.3 µs at this rate. HTTP, JSON and the handler cost 40.
- **That memory latency slows the scan.** Scanning and rescoring cost no more than in the model. Finding and fetching the data costs twice as much as they do: 28.5 µs.
- **That fresh pages are 18% of the CPU.** That fits only a new machine. A fault cost 14 µs in round 1 and 2.5 µs afterwards, probably because the host had by then
  backed the memory. The release's first run was 25% above its later ones. Discard the first run on a virtual machine, or report it apart.
- **That snapshots and keys are expensive.** They cost 2.1 µs together.

## Conclusions

No part exceeds 16 µs. The difference has three groups of similar size: the request layer (55 µs), the data layout (42) and the peer and commit pipeline (29),
beside 19 of background threads. Reaching 0.6 of the model at this rate means 119 µs. The best thread design leaves 135, before the 38 that only the product has,
so all three groups have to shrink.

**Threads.** One loop should serve requests, run the protocol and apply entries, and coalesce its wake-ups. A second thread writes and syncs. That loop takes 0.44 cores
at this rate, and by extrapolation up to 0.94 at the peak. So reads must still be able to move to further threads, and long work must leave the loop: an earlier
attempt to put peers there tripled the search p99.

**Data.** One cached object per assistant should hold its codes, filter columns, vectors and text, so that a search makes one lookup and needs no separate entry cache.
This follows from the prices; no such layout was built.

| Type | Owns | Boundary |
|---|---|---|
| Commit | Queue, sequences, pending acknowledgements, memtables, snapshot publication | A `&mut self` state machine without a thread, lock or I/O. Forming a group and applying a synced group are separate calls. |
| Log writer | The active segment and its buffers | Takes a group and returns its completion. It is the only blocking step of a write. |
| `Replicator` | Protocol state | `&mut self`, with the same owner as commit. It returns actions in batches, so that frames, progress and heartbeats can share a write. |
| Reads | Views, filter columns and cached entries, behind one lookup by assistant | Needs only a snapshot, runs on any thread, and never takes the lock of commit. Callers see no log location. Write planning is a read. |
| Control state | Keys, membership, readiness | Changed by the owner of commit, and published as immutable values in the snapshot. Getters have no side effects. |
| Compaction and repair | Their own threads, files and progress | Take a snapshot, and return a change for the owner of commit to publish. Conflict counting should get its candidates from applying instead of scanning rows. |
| `Api` | Parsing, one admission step, rendering | Calls typed operations that know nothing of HTTP, so that another transport can replace hyper. The runtime owns threads and wake-ups. |

## Commit 5387c67 against the release

Each commit ran its own release build of the server and the generator, on a 32-core machine (AMD EPYC, AVX2, virtual). One unrecorded run of the main job
first touched the machine's memory. Then the commits alternated, the release first, with a new seed for each command. Every cell lists runs 1, 2 and 3.

```sh
recallstore-bench run --replicas-per-region 4 --rate 40000 --seconds 20 --warmup-seconds 2
recallstore-bench run --regions 1 --replicas-per-region 4 --tuning worker_threads=1 --memory-limit-mb 2000 --threads 12 \
    --seconds 3 --warmup-seconds 2 --verify-one-in 50 --rate 25000,50000,100000,20000
recallstore-bench transfer --memories 300000 --layout interleaved --base64
recallstore-bench tombstones --regions 3 --replicas-per-region 1 --tuning history_retention_seconds=1
```

| Figure | Release (d1186ad) | 5387c67 | Change of the median |
|---|---|---|---:|
| **Main job:** operations/s per core | 5,033; 5,014; 5,041 | 4,667; 4,592; 4,654 | -7.5% |
| Search p50, ms | 0.52; 0.52; 0.51 | 0.52; 0.55; 0.54 | +4% |
| Search p99, ms | 2.24; 2.22; 2.04 | 2.78; 2.91; 2.82 | +27% |
| Write p50, ms | 10.6; 10.4; 10.4 | 10.8; 10.9; 10.9 | +5% |
| Write p99, ms | 26.6; 31.1; 30.9 | 30.1; 35.1; 30.7 | 0% |
| Answers verified | 621,994; 621,123; 621,115 | 621,979; 622,077; 620,745 | |
| CPU steal, cores | 0.08; 0.12; 0.09 | 0.09; 0.35; 0.36 | |
| **Overload:** search p99 at 25,000/s, ms | 2.58; 1.72; 2.21 | 2.56; 5.98; 2.66 | +20% |
| Write p99 at 25,000/s, ms | 16.2; 15.6; 16.1 | 15.7; 19.1; 15.6 | -2% |
| Completed per second, of 50,000 | 42,404; 42,764; 34,117 | 36,230; 36,843; 38,779 | -13% |
| Refused | 12%; 12%; 22% | 25%; 25%; 20% | |
| Completed per second, of 100,000 | 39,175; 36,566; 34,824 | 29,360; 34,743; 39,160 | -5% |
| Refused | 54%; 58%; 59% | 62%; 63%; 57% | |
| Search p99 at 20,000/s afterwards, ms | 2.14; 2.03; 1.96 | 1.93; 2.45; 1.68 | -5% |
| Write p99 at 20,000/s afterwards, ms | 17.8; 20.4; 24.5 | 14.5; 46.3; 14.3 | -29% |
| **Import:** memories/s | 105,871; 98,719; 102,014 | 105,386; 93,706; 91,497 | -8% |
| Client CPU per memory, µs | 19.4; 19.0; 18.4 | 24.9; 26.5; 25.2 | +33% |
| Server CPU per memory, µs | 52.1; 49.7; 48.7 | 53.4; 56.3; 54.1 | +9% |
| Client peak memory, MB | 151; 157; 152 | 144; 141; 146 | -5% |
| **Export:** memories/s | 63,831; 59,096; 67,168 | 81,609; 75,177; 75,254 | +18% |
| Client CPU per memory, µs | 15.5; 17.1; 15.1 | 21.6; 24.8; 26.0 | +61% |
| Server CPU per memory, µs | 12.8; 13.8; 12.3 | 11.3; 12.8; 13.4 | 0% |
| Client peak memory, MB | 45; 41; 43 | 68; 73; 73 | +70% |
| **Bytes per deleted id:** after background compaction | 2,634; 2,652; 2,663 | 2,728; 2,730; 2,736 | +3% |
| After `compact --wait` | 473; 455; 443 | 478; 475; 467 | +4% |

No answer was wrong and no outcome unknown. Requests were refused only at 50,000 and 100,000 a second, all as `overloaded`.

These runs were not profiled, so the causes below are hypotheses.

- The main job costs 215 µs per operation instead of 199. The conflict counter and the request threads, measured above for 7790802, are the likely parts.
  They may also explain the search p99, which was higher even in the pair with equal steal.
- Admission does not collapse under overload. Its ranges overlap the release's.
- The import client now reads and writes a bucket of a temporary file for each line, to detect repeated ids. The export client buffers each page until it is complete.
- Both commits miss the write p99 goal of 25 ms. Earlier runs of 8 s, on another machine, reached 17 ms. A longer run is more likely to include a flush.
- In both commits, background compaction had reclaimed almost nothing when the sizes had been constant for 10 s. An [earlier build](disk-use.md) left 764 B per id. The cause was not found.
