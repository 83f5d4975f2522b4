# The timing of release 0.5.0, and what stands in the way of each target

## Method

An otherwise idle virtual machine with 32 cores (AMD EPYC Zen 3, AVX2, one disk) ran the builds in turn, three times, with the seeds 9101, 9102 and 9103. Each had its own generator, except that the first version (9cbdb1f) used that of 0.4.0 (af7783c).
*Plain* is `cargo build --release` of f2cd6b14. *Profile* is the same commit with thin LTO and the [profile](profile-guided-builds.md) of a commit that was 17 minutes older.
A run had 200,000 memories, and verified one search in ten. None of over 700,000 verified answers was wrong, and no operation failed or took over 1 s. The host stole 0.4 cores in two runs of the first version, and under 0.15 otherwise.

```sh
recallstore-bench run --threads 4 --verify-one-in 10 --seed 9101 --replicas-per-region 4 --rate 3000,40000 --seconds 5 --warmup-seconds 3
recallstore-bench run --threads 4 --verify-one-in 10 --seed 9101 --replicas-per-region 2 --rate 20000 --seconds 8 --warmup-seconds 3
recallstore-bench run --threads 4 --verify-one-in 10 --seed 9101 --replicas-per-region 1 --rate 1000,3000,10000 --seconds 4 --warmup-seconds 2
recallstore-bench search-cost --regions 1 --sizes 100,3000,300000 --seconds 2 --verify-one-in 50 --seed 9101
```

These runs are too short for compaction, and end before [the disk slows down](shared-disk-latency.md). Equal builds differ by up to 28% between rounds, so compare within a round.

## Results

The cells are µs of the replicas' CPU for each operation, in the three rounds. Release 0.4.0 uses HTTP/2 with JSON, and the later builds use the framed protocol unless the column says otherwise.

| Replicas, and operations a second | 0.4.0 | Plain | Profile | Plain, HTTP/2 | Profile, HTTP/2 | Target | Medians above it: plain, profile |
|---|---|---|---|---|---|---:|---|
| 12, at 40,000 | 228; 253; 240 | 181; 199; 176 | 169; 184; 171 | 218; 224; 219 | 184; 205; 182 | 165 | 9%, 4% |
| 6, at 20,000 | 196; 227; 205 | 155; 166; 148 | 145; 145; 136 | 176; 190; 158 | 153; 164; 138 | 140 | 10%, 3% |
| 3, at 10,000 | 202; 187; 173 | 148; 147; 128 | 143; 131; 126 | 176; 191; 161 | 159; 163; 137 | 125 | 17%, 5% |
| 3, at 3,000 | 392; 370; 323 | 281; 258; 260 | 276; 233; 229 | 320; 358; 310 | 313; 334; 265 | 220 | 18%, 6% |
| 12, at 3,000 | 1,124; 1,251; 1,237 | 643; 709; 659 | 616; 666; 630 | 812; 733; 752 | 678; 699; 703 | 520 | 27%, 21% |
| 3, at 1,000 | 625; 578; 514 | 562; 526; 454 | 565; 487; 437 | 604; 674; 526 | 627; 602; 516 | | |
| Its write p50, ms | 14.0; 13.4; 14.4 | 2.4; 2.2; 2.0 | 2.7; 2.3; 1.9 | 2.5; 3.1; 2.4 | 2.9; 2.7; 2.4 | 5 | met |
| One search of 100 memories | 137; 141; 124 | 104; 98; 94 | 87; 82; 78 | | | 65 | 51%, 26% |
| Of 3,000 | 211; 215; 193 | 177; 177; 159 | 160; 163; 139 | | | 110 | 61%, 45% |
| Of 300,000 | 14,474; 13,173; 12,480 | 8,012; 6,457; 7,771 | 9,318; 8,150; 7,848 | | | 5,000 | 55%, 63% |

The first version took 350, 375 and 368 µs in the first row, and 1,044, 1,094 and 1,182 with twelve replicas at 3,000.
The three builds ran their single searches at the same time. One after another on a second machine, 33fa0334 took medians of 89, 153 and 6,859 µs plain, and 77, 132 and 6,779 with a fresh profile.

**Every median of CPU time misses its target, with both builds.** The plain build needs 21 to 30% less than 0.4.0 at the rates from 3,000 on, 47% less in the fixed cost, and half of what the first version needed at 40,000.

| Other targets | Three runs | Result |
|---|---|---|
| Three replicas serve 50,000 a second on ten cores, with a search p99 of 50 ms | At 60,000, the highest rate tried: 6, 18 and 9 ms plain; 6, 10 and 6 with a profile | met |
| A direct request with four shards costs at most 3% more | -1.6%; +0.7%; +0.1% | met |
| A forwarded request costs at most twice a direct one: the main job on four shards | 1.44; 1.41; 1.35 | met |
| Only searches, on two shards | 1.70; 1.97; 1.90 | met, without a margin |
| The Python client needs under 400 µs for a search: blocking | 498; 586; 363 | **missed** |
| Asynchronous | 379; 531; 407 | **missed** |

The first, third and fourth rows are from 33fa0334 on the second machine. The first ran for 3 s at each rate, with the generator on the same ten cores; 0.4.0 served 40,000 there, and was not tried higher.
The shards' rows use [the earlier method](shard-costs.md) and the plain build. Forwarding was not changed: its earlier 2.2 came from builds without LTO, which gave 2.1 again. The Python rows are from `clients/python/measure_overhead.py --blocks 3`.

## Where the time goes

This is the plain build. The limit is the [cost model](starting-point-main-job.md), which does only the essential work, and ran on another machine.

| | 12 at 40,000 | 6 at 20,000 | 12 at 3,000 |
|---|---:|---:|---:|
| **CPU per operation, µs** | **181** | **155** | **659** |
| The limit | 91 | 72 | 257 |
| Cores that compute, of 32 | 7.2 | 3.1 | 2.0 |
| Request threads, which also carry the links, % | 75 | 79 | 48 |
| Commit thread, % | 18 | 18 | 44 |
| Search p50 / p99, ms | 1.2 / 4.6 | 1.0 / 2.6 | 0.5 / 1.8 |
| Write p50 / p99, ms | 17 / 31 | 14 / 23 | 3.1 / 6 |
| The limit of a write, which is four syncs in series, ms | 2.6 | | 1.6 |

The shares and the syncs are from runs without LTO, apart from the last column's shares. The replicas mostly wait for requests. At 40,000, a request thread waits for a CPU for 10 µs of each operation and a commit thread for 23, and a replica makes 230 syncs a second with a median of 0.65 ms.
A typical search waits 0.5 ms for the [paced poll](poll-pacing.md), and a typical write for two [commit intervals](commit-pacing.md) of up to 8 ms. The slowest writes wait for syncs of 4 to 10 ms on the shared disk. The slowest searches were not traced.

## What stands in the way

`experiments/commit-cost/profile_parts.py` made each profile once. All but that of the fixed cost are from a build without LTO on a machine with some steal. Their shares are applied to the plain build's totals, so the µs are approximate.

### The main job at load: 165, 140 and 125 µs

| Part, with six replicas at 20,000 | % | µs of 155 |
|---|---:|---:|
| Request threads: sockets, sleeps and faults in the kernel | 17 | 26 |
| Index, vectors, rows and the replica's logic | 14 | 22 |
| Tokens, filters and JSON | 10 | 15 |
| Server, runtime and TLS | 9 | 13 |
| Copying and the allocator | 8 | 12 |
| Generic code of libraries, which belongs to the rows above | 17 | 27 |
| Commit thread: the kernel | 9 | 14 |
| Commit thread: the rest | 9 | 14 |
| Other threads | 7 | 12 |

The gap is 15 µs, and no function of ours has over 2% (3 µs). The vector arithmetic is 6 µs. So only a change to all of the code helps, and the profile-guided build closes two thirds of the gap.
The redesigns that were built are the [framed protocol](framed-protocol.md), [paced polls](poll-pacing.md), the [read path](read-path.md) and [links on the request loop](commit-path-cost.md). Commits 16 ms apart would save 5% more, and were rejected for the write p99.

### The fixed cost: 520 and 220 µs

| Part, with twelve replicas at 3,000 | % | µs of 659 |
|---|---:|---:|
| Commit thread: writes and syncs in the kernel | 23 | 153 |
| Commit thread: the rest of the kernel | 10 | 68 |
| Commit thread: our code | 11 | 69 |
| Request threads: the kernel | 21 | 140 |
| Request threads: our code | 27 | 177 |
| Ticks and the other threads | 8 | 52 |

**The kernel takes 58%, which is 380 µs, and that alone exceeds the whole model.** An operation causes 1.2 syncs, 3.9 write requests and 8 context switches. The model makes 0.49 syncs, because it commits every 8 ms with one sync.
With the kernel's part unchanged, the target needs all of our code to be twice as fast, and a profile saves only 4% of the total here. Three replicas at 3,000 were not profiled.
The redesigns were [one eager second copy, batches and ticks on demand](fixed-cost.md), and links on the request loop, which with the cheaper requests saved 47%. What remains is a choice:
commits [always 8 ms apart](commit-path-cost.md#each-design-by-itself) save 9% and miss the write p50, [3 ms](shared-disk-latency.md#three-replicas-at-1000-a-second) save 5%, and the second sync costs up to 9% and detects a lost end of the log.

### One search: 65, 110 and 5,000 µs

| Share, % | 100 memories | 3,000 | 300,000 |
|---|---:|---:|---:|
| The kernel: sockets and wake-ups | 39 | 29 | 5 |
| Vector arithmetic | 3 | 25 | 68 |
| Index, and generic code such as the selection of candidates | 24 | 22 | 19 |
| Server, runtime, tokens, JSON, copies and the rest | 34 | 24 | 8 |
| The plain build, µs | 98 | 177 | 7,771 |
| The kernel and the arithmetic alone | 41 | 96 | 5,600 |
| The target | 65 | 110 | 5,000 |

- **With 100 and 3,000 memories,** a sequential client wakes a sleeping thread for each search. The targets leave 24 and 14 µs for all else, which takes 57 and 81.
  Searches that arrive together share that wake-up: at 40,000 a second, a search of the main job costs 55 to 65 µs. The framed protocol and the new read path were the redesigns.
- **With 300,000,** one core of this machine reads 16.5 GB/s, so the 60 MB of [coarse codes](coarse-codes.md) need 3.6 ms. The AVX2 scan takes 5.1 ms, which is 1.4 times that limit and already the whole target.
  The coarse codes were the redesign, and halved the bytes. On a processor with AVX-512 VNNI they reached 4.5 to 5.0 ms. Fewer bits and bounds for whole blocks [exclude too little](code-format.md).

### The Python client: 400 µs

It was not profiled again. [Its profile](python-client-cpu.md#what-stands-in-the-way) is flat after the change of the HTTP parser, apart from a thread handover of a quarter, whose removal was built and not shipped.
