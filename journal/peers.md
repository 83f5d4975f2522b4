# Comparing with PostgreSQL and Redis

The main figure is a ratio to the best peer, so a badly configured peer would inflate it. This entry records how PostgreSQL 18.6 with
pgvector 0.8.1 and Redis 8.8.0 (conda-forge builds) were set up. `scripts/compare-peers --systems 'redis --scan-limit=0' ...` repeats any row.

## What the peers get

Each has one primary and replicas that hold all data, as many nodes as recallstore has. Sessions are spread over all nodes, a search
returns ids, scores, texts and metadata in one call, and a write is acknowledged after an fsync on two nodes. These choices favor the peers:

- They need not be exact or read their own writes. Misses and stale answers are reported, and still count as operations.
- Only two nodes sync. PostgreSQL's other standbys have `fsync=off`, and Redis's have no log.
- The client merges all writes of 10 ms into one transaction, which independent application servers could not do.
- No checkpoint, snapshot or log rewrite falls into a run, and all data stays in RAM.
- They store rounded vectors only (`halfvec`, `Q8`). PostgreSQL filters on integer columns, not on JSON, and is clustered after loading.
- The Redis client knows each assistant's size, and chooses a scan or the graph by it.

## One search

Server CPU µs, unfiltered / 10% filter. Single runs of 1 s with two nodes on a busy 2-core machine, so a factor of two may be noise.

| Configuration | 100 memories | 3,000 | Lowest recall |
|---|---|---|---|
| PostgreSQL, `halfvec` | 101 / 55 | 1,143 / 176 | 0.999 |
| sorting row addresses first (`--late-fetch`) | 67 / 76 | 2,203 / 260 | 1.000 |
| ranking by sign bits first (`--rescore-factor=4`) | 180 / 43 | 651 / 164 | 0.792 |
| Redis, scan (`VSIM ... TRUTH`) | 22 / 26 | 84 / 276 | 0.989 |
| graph with M 16, build EF 40, search EF 50 | 53 / 59 | 55 / 790 | 0.955 |
| graph with M 8, build EF 16, search EF 20 | 59 / 89 | 114 / 622 | 0.667 |

`TRUTH` exists to measure recall, but it is Redis's fastest search for most assistants. It also allows a minimal graph, which makes a
write cheaper on every replica.

## First trials of the main job

Twelve nodes and 200,000 memories on a 32-core machine, single runs of 4 s. Search p99 is for assistants of up to 10,000 / 100,000 memories.

| Configuration | Operations/s | Per core | Search p99, ms | Write p99, ms | Recall |
|---|---|---|---|---|---|
| Redis, default graph (`--scan-limit=0 --build-ef=200 --search-ef=100`) | 5,000 | 2,227 | 4.6 / 13.0 | 19.5 | 0.996 |
| recallstore before tuning (184b1e7) | 5,000 | 1,222 | 2.0 / 8.8 | 6.5 | 1 |
| | 15,000 | 1,896 | 3.5 / 10.0 | 12.4 | 1 |
| | 40,000 | 2,941 | 25.3 / 38.1 | 36.4 | 1 |

The Redis row is a lower bound. With two nodes and 3,000 memories at 400 operations/s, scans over a minimal graph gave 5,358 per core
against the default graph's 3,307 (both with `WAITAOF`, so with few commits). In that trial PostgreSQL gave 1,291, 1,453 with `--late-fetch`,
and 1,248 with `--vector-type=vector --rescore-factor=4` (recall 0.946).

## Choosing the configurations

Twelve nodes and 200,000 memories on a 32-core machine without AVX-512 VNNI, single runs of 4 s with seed 1 (e74ccd4). A cell has
operations/s per core, in bold if the latency limits held, and three p99s in ms: searches of up to 10,000 memories (limit 5), of up to
100,000 (limit 25), and writes (limit 25).

| Configuration | 5,000 operations/s | 10,000 | 20,000 | Lowest recall |
|---|---|---|---|---|
| PostgreSQL | 3,135 (2.5 / 23.7 / 59.4) | 2,808 (3.8 / 23.2 / 95.2) | 3,116 (4.0 / 25.1 / 21.9) | 1.000 |
| `--late-fetch` | 3,075 (2.1 / 14.9 / 42.0) | 2,644 (3.5 / 16.8 / 44.0) | 2,791 (4.8 / 15.6 / 130) | 1.000 |
| `--rescore-factor=4` | **2,860** (1.9 / 16.4 / 14.6) | 2,659 (3.6 / 13.9 / 29.2) | 2,755 (5.0 / 15.0 / 150) | 0.952 |
| `wal_init_zero=off` (seed 2, on the comparison's machine) | **2,806** (2.3 / 24.4 / 14.7) | 2,938 (2.8 / 25.1 / 16.1) | 2,666 (5.1 / 26.8 / 18.7) | 1.000 |
| Redis | **4,868** (1.7 / 6.7 / 14.7) | **4,390** (3.4 / 13.2 / 17.7) | 4,070 (6.4 / 8.2 / 27.1) | 0.995 |
| `--scan-degree=8 --scan-ef=1` | **4,762** (1.8 / 7.9 / 14.8) | **4,270** (3.6 / 8.3 / 18.6) | 4,190 (6.4 / 7.5 / 28.8) | 0.995 |
| `--scan-limit=100000 --commit-interval-ms=5` | **4,016** (1.7 / 13.9 / 9.5) | **4,125** (2.7 / 12.1 / 10.9) | **4,072** (5.0 / 15.9 / 21.4) | 0.996 |

The defaults had the highest figure per core, so they stayed. Others have lower latency: the last Redis row holds the limits at twice
the default's rate, `--late-fetch` shortens large searches, and `wal_init_zero=off` shortens writes at 20,000. No combination was tried.

## The comparison

Commit 4d0db38, 12 nodes and 200,000 memories on one 32-core VM (AMD EPYC Zen 3, AVX2, **no AVX-512 VNNI**, 128 GiB, one ext4 disk),
which also ran the load generator. The systems ran in turn, once for each seed, each at the rates in the table. Cells are as above.

```sh
scripts/compare-peers --seed 2 --seconds 4 --warmup-seconds 1 --rates 5000,10000,20000,40000,60000,85000 \
    --systems recallstore 'recallstore --memory-limit-mb=768' {redis,postgres}' --rate=5000,10000,20000,40000,60000'
```

| System | Offered operations/s | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| recallstore | 5,000 | **1,383** (2.2 / 14.5 / 7.3) | | |
| | 10,000 | **1,989** (3.9 / 1.9 / 11.8) | | |
| | 20,000 | 2,827 (24.8 / 21.5 / 53.5) | **3,442** (1.8 / 13.8 / 10.7) | **3,433** (1.8 / 6.7 / 10.4) |
| | 40,000 | 3,029 (174 / 140 / 245) | **4,801** (1.9 / 7.3 / 12.7) | **4,807** (2.0 / 4.4 / 12.3) |
| | 60,000 | 4,248 (111 / 97.8 / 131) | 4,861 (59.1 / 62.2 / 121) | 4,528 (107 / 140 / 187) |
| | 85,000 | 3,112 (2,785 / 2,851 / 2,982) | 4,506 (680 / 664 / 795) | 4,239 (1,147 / 1,147 / 1,262) |
| recallstore, 768 MB limit | 5,000 | **1,560** (1.5 / 8.6 / 7.8) | | |
| | 10,000 | **2,197** (1.7 / 1.1 / 9.0) | | |
| | 20,000 | **3,497** (2.3 / 8.4 / 13.8) | **3,387** (1.8 / 11.5 / 12.7) | **3,137** (3.2 / 6.8 / 15.4) |
| | 40,000 | 4,390 (2.9 / 11.1 / 27.6) | **4,621** (2.4 / 17.8 / 21.6) | 3,945 (39.4 / 49.9 / 73.7) |
| | 60,000 | 4,468 (12.8 / 22.8 / 66.0) | 4,379 (124 / 126 / 177) | 3,864 (395 / 451 / 467) |
| | 85,000 | 1,914 (10,551 / 10,486 / 10,092) | 2,343 (10,551 / 10,617 / 10,158) | 1,854 (10,682 / 11,010 / 10,224) |
| Redis | 5,000 | **4,288** (2.1 / 4.9 / 15.4) | **3,908** (2.3 / 5.7 / 15.8) | **4,267** (2.1 / 6.0 / 15.3) |
| | 10,000 | **4,074** (3.7 / 9.4 / 18.6) | **3,889** (3.8 / 6.8 / 18.4) | **4,005** (4.0 / 5.0 / 18.6) |
| | 20,000 | 3,668 (6.8 / 7.1 / 24.4) | 4,011 (6.1 / 9.7 / 24.3) | 3,852 (6.5 / 8.8 / 25.2) |
| | 40,000 | 3,881 (1,900 / 1,327 / 1,434) | | |
| | 60,000 | 2,546 (10,289 / 9,044 / 8,913) | | |
| PostgreSQL | 5,000 | 2,738 (2.4 / 28.4 / 15.7) | **2,977** (2.1 / 23.3 / 14.3) | 2,565 (2.4 / 25.2 / 15.7) |
| | 10,000 | **2,936** (2.8 / 22.3 / 16.6) | **2,962** (3.1 / 23.4 / 17.3) | **2,828** (3.0 / 23.0 / 16.8) |
| | 20,000 | 2,645 (5.1 / 26.2 / 32.0) | 2,887 (3.9 / 23.3 / 25.7) | 2,796 (4.4 / 23.9 / 38.1) |
| | 40,000 | 2,228 (672 / 33.0 / 55.0) | | |
| | 60,000 | 1,461 (8,323 / 6,160 / 6,128) | | |

One answer in five was verified. recallstore had no wrong one. Redis's recall was 0.994 to 0.996. PostgreSQL's was 1.000, with up to
0.04% stale answers. Offered 40,000 and 60,000, Redis completed 27,100 and 16,317 a second, and PostgreSQL 30,885 and 17,494. Offered
60,000, recallstore completed 59,470 to 59,666 (54,267 to 59,675 with the memory limit); offered 85,000, it completed 47,921 to 68,454
(19,723 to 20,284).

- **The targets of 3 times the best peer and 8,000 per core are missed.** The medians of the best figures within the limits are 4,801
  for recallstore, 3,497 with the memory limit, 4,267 for Redis and 2,936 for PostgreSQL. The ratio to Redis is 0.46, 1.23 and 1.13 by seed.
  Redis reached 4,868 on the other machine, so the lead is within the variation.
- **At equal rates up to 20,000, Redis uses less CPU**, and up to 10,000 so does PostgreSQL. recallstore gains with load, and held the
  limits at 40,000 in two of three runs, against the peers' 10,000.
- **recallstore's first run held the limits only up to 10,000.** It was the first on a new VM, where touching fresh page cache stalls.
  That is the likely cause, but it was not isolated: the virtual CPUs also waited for the host for 85, 14 and 134 s in the three rounds.
- **The memory limit was meant to avoid those stalls.** It was worse than the default in the later rounds, and at 85,000 throughput
  collapsed to a third of that at 60,000. The cause was not investigated.
- Runs of 4 s say little about compaction, vacuum or checkpoints. The data grows with each rate, so a rate's position in the list matters.

Server CPU µs per search on the same machine, unfiltered / 10% filter, with two nodes, in single runs of 2 s:

| System | 100 memories | 3,000 | 30,000 | Lowest recall |
|---|---|---|---|---|
| recallstore | 128 / 120 | 169 / 146 | 599 / 267 | 1 |
| Redis | 68 / 82 | 227 / 555 | 238 / 2,495 | 0.833 |
| PostgreSQL | 141 / 98 | 1,687 / 316 | 28,008 / 3,020 | 1.000 |

Most assistants are small, so recallstore's fixed cost of about 120 µs per search matters more than its faster scan.

## The second comparison

Commit d615760, on one 32-core VM with AVX2 and no VNNI. recallstore had no RAM limit.
 Cells are as above; "none" means that the size class had no search. CPU steal was 295, 44 and 42 s, in rounds of 126, 104 and 112 s.

| System | Offered operations/s | Seed 71 | Seed 72 | Seed 73 |
|---|---|---|---|---|
| recallstore | 10,000 | 2,059 (5.6 / 6.6 / 25.1) | **2,630** (2.0 / 6.9 / 14.8) | **2,402** (2.2 / 14.3 / 15.0) |
| | 20,000 | 3,020 (8.8 / 7.8 / 33.3) | **4,021** (1.9 / 10.6 / 16.3) | **4,048** (1.6 / 12.2 / 15.6) |
| | 40,000 | 4,071 (26.1 / 28.9 / 58.4) | 5,616 (47.1 / 8.7 / 68.6) | 4,831 (45.8 / 23.2 / 58.4) |
| | 60,000 | 2,647 (6,619 / 6,586 / 7,569) | **6,168** (4.6 / 10.8 / 20.6) | 5,273 (46.8 / 52.5 / 64.8) |
| | 85,000 | 2,982 (5,472 / 5,341 / 5,603) | 5,231 (362 / 377 / 377) | 3,460 (7,766 / 7,602 / 8,028) |
| Redis | 5,000 | **3,528** (2.8 / 9.6 / 16.5) | **4,335** (2.1 / 2.2 / 15.0) | **3,492** (2.8 / none / 16.3) |
| | 10,000 | 3,382 (5.2 / 3.9 / 21.2) | **4,094** (3.8 / 6.5 / 18.0) | **4,151** (3.7 / 8.0 / 18.6) |
| | 20,000 | 3,314 (19.3 / 16.2 / 85.0) | 4,018 (6.1 / 11.0 / 23.3) | 4,021 (6.0 / 17.2 / 24.4) |
| PostgreSQL | 5,000 | **2,511** (2.7 / 24.1 / 15.6) | **3,060** (2.3 / 19.2 / 14.4) | **3,299** (2.2 / none / 14.0) |
| | 10,000 | **2,977** (3.0 / 18.6 / 17.2) | **2,890** (3.7 / 20.9 / 17.0) | **3,519** (2.3 / 20.5 / 15.7) |
| | 20,000 | 2,538 (5.3 / 19.3 / 31.9) | 2,044 (11.5 / 30.5 / 47.4) | 3,000 (4.3 / 28.0 / 34.3) |

recallstore had no wrong answer. Redis's recall was 0.995 to 0.996. PostgreSQL's was 1.000, with up to 0.01% stale answers.

- **The ratio to Redis within the limits was 1.42 and 0.98**, and with seed 71 recallstore held them at no rate. Both peers did, though steal was not recorded for each system.
- **At 40,000 all three runs missed the limits**, even the one that then held them at 60,000. Minutes earlier, three of four runs that began at 40,000 had held them
  (`main-job-cost.md`). A flush or merge that falls into the third period would explain it. That was not checked.
- **Throughput still collapses when replicas and generator share a machine.** Offered 60,000, recallstore completed 20,202, 59,696 and 59,439; offered 85,000, it completed
  35,312, 79,540 and 28,061. The worse runs are below the first comparison's. The cause was not isolated.

## The third comparison

Commit 9db1ea2, on one 32-core VM with AVX2 and no VNNI. recallstore has a limit of 768 MiB per replica and ten generator threads, as `peak-load.md` suggested.
[Performance](figures-of-earlier-builds.md#beside-redis-and-postgresql) has the command and the plot. CPU steal was under one core, except for recallstore's last three rates with seed 84.

| System | Offered operations/s | Seed 82 | Seed 83 | Seed 84 |
|---|---|---|---|---|
| recallstore | 10,000 | **2,656** (1.7 / 7.8 / 14.3) | **2,952** (1.5 / 5.1 / 14.3) | **2,442** (1.9 / 16.1 / 17) |
| recallstore | 20,000 | **3,994** (2 / 11.3 / 17.3) | **4,057** (2 / 13.4 / 16.8) | **3,334** (2.4 / 17.7 / 19.1) |
| recallstore | 40,000 | **5,036** (2.7 / 5.8 / 22.5) | 4,961 (2.9 / 4 / 42) | 4,068 (3.9 / 11.2 / 31.5) |
| recallstore | 60,000 | **5,311** (2.8 / 4.4 / 21.5) | 5,274 (3.2 / 11 / 31.6) | 4,170 (27.3 / 39.9 / 149.5) |
| recallstore | 85,000 | 3,377 (refusals / 852) | 3,214 (refusals / 4,817) | 2,645 (refusals / 2,458) |
| Redis | 5,000 | **4,417** (2 / 2.5 / 15.4) | **3,815** (2.3 / 4.9 / 15.8) | **3,541** (2.4 / 0.7 / 16.3) |
| Redis | 10,000 | **4,241** (3.5 / 5 / 18) | **3,779** (3.9 / 5.1 / 19.1) | **3,859** (3.8 / 7.9 / 18.7) |
| Redis | 20,000 | 3,904 (6.6 / 6.7 / 25.2) | 3,734 (6.6 / 11.6 / 25.9) | 3,770 (7.5 / 30.2 / 26.4) |
| PostgreSQL | 5,000 | 2,705 (2.6 / 16.9 / 76.3) | **2,510** (2.4 / 12.1 / 15.8) | **2,835** (2.2 / 23.7 / 15.2) |
| PostgreSQL | 10,000 | 2,928 (3.8 / 22.1 / 89.1) | 2,634 (3.2 / 24.6 / 29.1) | 2,987 (2.7 / 23.6 / 25.2) |
| PostgreSQL | 20,000 | 2,576 (5.9 / 22.9 / 144.4) | 2,285 (6.1 / 30.2 / 138.2) | 2,730 (5.2 / 25.1 / 43.3) |

The ratio to Redis within the limits was 1.20, 1.06 and 0.86. **The limit did not help here.** Its small tails double the disk writes, and the write p99 now ends each series.
At 85,000, after four earlier rates had doubled the data, recallstore completed 47,118, 22,071 and 32,732. Fresh clusters without a limit completed over 83,000 on the same machine.

## What failed

- **`WAITAOF 1 1` after each transaction** gave a write p99 of 2 s. The replica appears to acknowledge before its fsync, and then not
  again for a second. The driver instead reads a commit counter from the second node, which syncs before it replies. strace counted 168
  and 174 fdatasync calls on the two nodes in a 2 s run.
- **A `VADD` that overwrites an element** adds nothing to Redis's log, so the update would not be durable. An update is `VREM` and `VADD`
  in one transaction.
- **M 4 with EF 1**, the cheapest graph, crashes Redis in `select_neighbors` under inserts and removals. Two 12-node runs hung with it.
  The same 400,000 operations complete with M 4 and EF 8 (6.1 s of CPU), M 8 and EF 1 (5.9 s), and M 8 and EF 8 (10.1 s).
- **Twelve PostgreSQL nodes** did not start with the default `max_wal_senders` of 10. A trial with two nodes had shown neither this nor the crash.

Not tried: sharding (it changes how many nodes hold each memory), huge pages, builds for the native CPU, Redis's `BIN` quantization, and
partial HNSW indexes for PostgreSQL's largest assistants.

## Release 0.5.0

The plain build of 783ba22c, Redis 8.8 and PostgreSQL 18 with pgvector 0.8 ran in turn on an idle 32-core virtual machine, with the settings above, three nodes and 200,000 memories. recallstore used the framed protocol. No verified answer was wrong, and Redis's recall was 0.995 to 0.996.

```sh
scripts/compare-peers --benchmarks run --replicas-per-region 1 --rates 3000,10000 --seconds 5 --warmup-seconds 2 --seed 74
```

| µs of CPU per operation, seeds 74 to 76 | 3,000 a second | 10,000 | Write p99 at 10,000, ms |
|---|---|---|---|
| recallstore | 294; 377; 408 | 173; 163; 180 | 22; 22; 23 |
| Redis | 204; 264; 235 | 186; 170; 150 | 24; 22; 21 |
| PostgreSQL | 316; 413; 391 | 293; 362; 342 | 36; 34; 38 |

So recallstore equals Redis at 10,000 a second, and takes 1.6 times its CPU at 3,000.
Three earlier rounds shared the machine and its disk with two runs of churn. They gave 187 to 201 µs at 10,000 for recallstore, 162 to 164 for Redis and 338 to 386 for PostgreSQL.

This machine was slower than that of [the release's timing](release-timing.md), so the figures cannot be mixed. In two alternating pairs at 10,000 a second just afterwards, release 0.4.0 took 256 and 296 µs here, and this build 205 and 179.
