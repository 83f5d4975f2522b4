# The main job after the framed protocol and the new write and read paths

## Question

[The last comparison](main-job-after-shards.md) showed no gain at load, and a regression on a shared disk. Since then the [framed protocol](framed-protocol.md), [paced polling](poll-pacing.md), the [read path](read-path.md) and
the [spacing of commits](commit-pacing.md) have changed, mostly measured without LTO on an overloaded machine. What do they give together in the build that users run?

## Method

An otherwise idle 32-core virtual machine (AMD EPYC) ran release builds of af7783c and f07aeac in turn, three times each, each with its own generator. A run had 200,000 memories, one shard and one disk.
The two lowest rates verified every search, and the others one in ten. No answer was wrong, and no request was refused. The later change of `tcache_max` is not included; it cost 0.4% in one pair of profiles.

```sh
recallstore-bench run --replicas-per-region 2 --rate 20000 --seconds 8 --warmup-seconds 3 --threads 4 --verify-one-in 10
```

## Results

Each cell lists the three runs. A star marks a run in which the host stole over 0.4 cores.

| Replicas, and operations a second | 0.4.0, µs per operation | Now | Target | Cost model |
|---|---|---|---:|---:|
| 12, at 40,000 | 279\*; 219; 243\* | 177; 182; 178 | 165 | 91 |
| 12, at 20,000 | 312; 269; 317 | 239; 259\*; 231 | | |
| 6, at 20,000 | 207; 192; 203 | 149; 156; 165\* | 140 | 72 |
| 3, at 10,000 | 191; 178; 188 | 117; 122; 137 | 125 | 68 |
| 12, at 3,000 | 1,095; 1,008; 1,063 | 630; 608; 644 | 520 | 257 |
| 3, at 1,000 | 557; 485; 504 | 450; 406; 482 | | |

| Replicas, and operations a second | Write p99 of 0.4.0, ms | Now | Search p50 of 0.4.0 | Now | Search p99 of 0.4.0 | Now |
|---|---|---|---|---|---|---|
| 12, at 40,000 | 173\*; 22; 1,352\* | 25; 27; 58 | 13\*; 1.2; 651\* | 1.1; 1.1; 1.1 | 148\*; 4.7; 1,270\* | 2.6; 3.0; 3.8 |
| 12, at 20,000 | 23; 22; 24 | 25; 38\*; 24 | 0.7; 0.6; 0.7 | 0.9; 0.9; 0.8 | 2.2; 1.8; 2.6 | 2.2; 5.3\*; 2.2 |
| 6, at 20,000 | 23; 21; 23 | 22; 22; 31\* | 0.7; 0.6; 0.6 | 1.0; 1.0; 1.1 | 2.4; 2.1; 2.5 | 2.2; 2.6; 5.4\* |
| 3, at 10,000 | 33; 33; 32 | 20; 20; 18 | 0.5; 0.5; 0.5 | 0.9; 1.0; 1.0 | 2.0; 1.9; 2.0 | 2.1; 2.4; 2.6 |
| 12, at 3,000 | 17; 16; 17 | 13; 13; 14 | 0.6; 0.6; 0.6 | 0.4; 0.4; 0.4 | 1.9; 1.8; 2.1 | 1.3; 1.4; 1.3 |
| 3, at 1,000 | 30; 29; 29 | 11; 10; 10 | 0.5; 0.4; 0.4 | 0.3; 0.3; 0.4 | 2.1; 1.5; 1.7 | 1.5; 1.3; 1.8 |

- **An operation takes 19 to 35% less CPU at load, and 41% less with twelve replicas at 3,000 a second.** Three replicas meet their target in two of three runs. The other targets are missed by 8 to 21%.
- The targets were set on a machine on which 0.4.0 took 223 µs with six replicas, against 203 here. Scaled by that, no target is met.
- **The regression of twelve replicas on one disk is gone.**
- **Paced polling adds about 0.4 ms to a busy replica's median search.** It saves 6 to 8% with the data in RAM, and saved nothing in one pair of runs on [twelve machines](two-shards-on-twelve-machines.md), whose hosts stole 17%.
  It stays on until a quieter pair has decided, because that delay is 1% of the limit of 50 ms.
- The write p99 of three replicas at 1,000 a second was 5 ms before the new spacing of commits, and is now 10. The cause was [not the spacing](commit-path-cost.md).

## What stands in the way

[The read path](read-path.md#what-stands-in-the-way) takes a quarter of the time, mostly in loads from DRAM, and no part of it could give over 4%. The threads that commit and replicate take 55 to 62 µs without LTO, with a flat profile; no redesign of them was tried.
On twelve machines, compaction and merges add 34 µs and the device reads add more, so those runs are further from their target than these.
