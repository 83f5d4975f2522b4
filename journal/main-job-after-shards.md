# The main job after shards, keyword search and batched replication

## Question

Shards, token parts, keyword data and new codes each added work to the main job, and [batching](fixed-cost.md) removed some. Most were measured on an overloaded machine and without LTO, which
leaves the vector kernels out of line and makes them four times slower. What do they cost together in the build that users run?

## Method

An idle 32-core virtual machine (AMD EPYC) ran release builds of af7783c and 7c0cf48 in turn, three times each, each with its own generator. The host stole at most 0.12 cores.
A run had 200,000 memories, one shard, 3 s of warm-up and 8 s of measurement. The two lowest rates verified every search, and the others one in ten. No answer was wrong, and no request was refused.

```sh
recallstore-bench run --replicas-per-region 2 --rate 20000 --seconds 8 --warmup-seconds 3 --threads 4 --verify-one-in 10
```

## Results

Each cell lists the three runs.

| Replicas, and operations a second | 0.4.0, µs per operation | Now | Target | Cost model |
|---|---|---|---:|---:|
| 12, at 40,000 | 266; 217; 225 | 221; 217; 229 | 165 | 91 |
| 6, at 20,000 | 232; 178; 189 | 191; 187; 190 | 140 | 72 |
| 3, at 10,000 | 183; 169; 179 | 173; 171; 187 | 125 | 68 |
| 12, at 3,000 | 1,057; 993; 995 | 720; 622; 714 | 520 | 257 |
| 3, at 1,000 | 484; 440; 411 | 461; 522; 504 | | |

| Replicas, and operations a second | Write p50 of 0.4.0, ms | Now | Write p99 of 0.4.0 | Now | Search p99 of 0.4.0 | Now |
|---|---|---|---|---|---|---|
| 12, at 40,000 | 17; 13; 13 | 15; 14; 16 | 53; 28; 27 | 46; 41; 50 | 15; 5.6; 8.3 | 3.4; 6.9; 10 |
| 6, at 20,000 | 14; 11; 11 | 11; 11; 11 | 26; 21; 21 | 22; 20; 21 | 7.2; 2.0; 2.2 | 1.9; 1.8; 1.8 |
| 3, at 10,000 | 18; 18; 18 | 10; 10; 11 | 33; 32; 32 | 18; 18; 19 | 1.8; 1.8; 1.7 | 1.8; 1.5; 1.9 |
| 12, at 3,000 | 5.4; 5.2; 5.0 | 3.6; 2.9; 3.7 | 16; 17; 17 | 14; 12; 13 | 1.9; 1.7; 1.9 | 2.0; 1.5; 1.7 |
| 3, at 1,000 | 13; 13; 13 | 1.8; 2.1; 2.1 | 30; 31; 30 | 5.3; 5.6; 4.1 | 2.0; 1.6; 1.6 | 1.7; 2.1; 2.0 |

- **At load, the CPU per operation has not changed,** and every CPU target is missed. This machine runs 0.4.0 about 15 to 25% faster than the one on which the targets were set, so the real gaps are larger than the table shows.
- **The fixed cost fell by 28%,** and the write p50 at low load from 13 to 2 ms, which meets its target of 5. With one replica in each region, that costs about 15% more CPU.
- **The write p99 of twelve replicas at 40,000 a second rose** from 28 to 46 ms in the median. The cause was not traced. A write now waits for one chosen peer instead of the fastest of three, which would explain it.

[fixed-cost.md](fixed-cost.md#where-the-time-goes) divides the time among the threads, and [request-cpu.md](request-cpu.md) prices the request threads and the redesigns that could make them cheaper.

## A regression that these rates missed

A later check of daa3491 ran twelve replicas at 20,000 a second on another 32-core machine, where all share one virtual disk. Release builds alternated for 10 s each, and every search was verified, with none wrong.

| | 0.4.0 | Now |
|---|---|---|
| Search p99, ms | 3.3; 3.4; 3.8 | **70; 82; 76** |
| Write p50 / p99, ms | 12 / 24; 12 / 24; 12 / 25 | 11 / 75; 11 / 93; 11 / 78 |
| Written to the disk, MB/s | 151; 150; 154 | 183; 204; 187 |
| µs of CPU per operation | 347; 347; 358 | 379; 385; 382 |

Swapping the generators showed that the server causes it, and runs of 25 s showed the same (51 ms against 2.0), so it is no single flush. With the data on tmpfs, the search p99 is 2.1 ms.
The generator's own start delay also rose, from 1 ms to about 19, so the whole machine stalls.

The guess, not verified, is that the eager second copy makes more and smaller commits at this rate, and that their syncs exceed what this disk takes. That would also explain the extra bytes and CPU.
Count the commits and syncs per write at 5,000 to 40,000 a second before the next run on separate machines, and space the commits of a second copy as 0.4.0 did if they are the cause.
