# What grows in RAM under churn

## Problem

From the third turnover to the tenth, the anonymous memory of [two runs](background-cpu.md#the-final-curves) grew by 7 and 15%, against a target of 10%. Its parts had not been recorded.

## Method

```sh
python3 -m tools.peak steady-state --memories 150000 --memory-limit-mb 218 --steps 29000x490 --tuning worker_threads=8 \
    history_retention_seconds=4 min_key_lifetime_seconds=4 tombstone_retention_seconds=22
```

The build was 2099aae0 without LTO, on a disk. Each figure is the mean of 44 s, which is one turnover at the offered rate.
**No run had a quiet machine.** The load average was 45 to 150 on 32 cores, and in runs A to D, 34 to 43% of the writes failed or took over 1 s. So ten periods are fewer than ten turnovers.
Runs E and F had 60,000 memories, 11,600 operations a second, 150 MiB and four request threads. The machine kept up with them for their first five periods.

| Anonymous MiB in period | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 3 to 10 | Disk, 3 to 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 115 | 138 | 148 | 157 | 154 | 154 | 159 | 161 | 160 | 161 | +9% | +11% |
| B | 122 | 143 | 154 | 160 | 158 | 156 | 160 | 160 | 161 | 159 | +3% | +11% |
| C | 126 | 149 | 157 | 159 | 159 | 158 | 161 | 160 | 161 | 159 | +1% | +22% |
| D | 130 | 160 | 160 | 161 | 162 | 160 | 160 | 161 | 160 | 159 | -1% | +20% |
| E | 55 | 62 | 64 | 63 | 65 | 71 | 77 | 77 | 77 | 77 | +20% | +2% |
| F | 60 | 68 | 72 | 74 | 76 | 82 | 89 | 90 | 96 | 93 | +29% | +3% |

| MiB in periods 3 / 5 / 10 | A | E | F |
|---|---|---|---|
| The cache | 97 / 89 / 95 | 33 / 34 / 35 | 41 / 43 / 49 |
| `allocator` | 36 / 45 / 45 | 24 / 23 / 29 | 23 / 23 / 30 |
| `other` | 9 / 15 / 15 | 5 / 5 / 10 | 6 / 7 / 10 |
| Segment maps and row filters | 2.9 / 3.0 / 3.5 | 1.2 / 1.2 / 1.2 | 1.2 / 1.2 / 1.2 |
| Request threads that waited for a core | 1.0 / 2.4 / 1.7 | 0.1 / 0.1 / 2.4 | 0.1 / 0.1 / 2.2 |

About 36,000 answers were verified. Run A also ended with writes whose keys had outlived their 4 s during the overload, which the generator counts as wrong answers.
Two further runs at a load average of 170 failed nearly every operation, had such refusals too, and are left out. Their disks grew to 1.5 GB although their erasure passes finished.

## Findings

- **No leak was found.** Runs A to D meet the target, but only because the limit holds them at about 160 MiB. Their cache gives way to the other parts.
- **The cache is still filling in the third period.** It takes the entries of rarely searched assistants as they are first read, up to its capacity.
- **`allocator` and `other` follow overload, and not turnovers.** In E and F they were flat for five periods. They rose by 11 to 12 MiB in the periods in which requests began to queue, and stayed there while that lasted.
  Threads' stacks took 1 MiB. That the rest is [waiting requests and the holes that they leave](uncounted-memory.md) was not profiled again.
- The maps and filters take 2% of the memory, and level off [as before](id-memory.md).
- **The disk exceeded 10% in the overloaded runs.** C and D had half of their tombstones in the third period, because the write rate was halved then. In A and B, adds with an unknown outcome probably raised the number of live memories, which was not counted.
- The uncounted parts take 24 to 30% of this small limit. Nothing was changed for them, so the 14% of 1,317 MiB under overload stand.

## The release on a quiet machine

The command above ran twice at the same time, with the plain release build of 783ba22c. The [comparison with the peers](peers.md#release-050) shared the disk during periods 2 to 6, and the load average was about 8.
No write failed or took over 1 s, and all 18,955 verified answers were right. Each period is one turnover.

| Period | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 3 to 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Highest anonymous MiB, first run | 120 | 128 | 130 | 136 | 141 | 152 | 143 | 142 | 148 | 144 | 141 | **+11%** |
| Second run | 133 | 146 | 157 | 165 | 163 | 175 | 161 | 164 | 163 | 165 | 165 | +5% |
| The cache's part, first run | 76 | 81 | 86 | 90 | 90 | 91 | 93 | 93 | 94 | 94 | 95 | +9% |
| Second run | 98 | 102 | 109 | 101 | 113 | 110 | 111 | 112 | 114 | 114 | 113 | +5% |
| Mean GB of disk, first run | 0.53 | 0.60 | 0.60 | 0.61 | 0.60 | 0.62 | 0.64 | 0.60 | 0.60 | 0.60 | 0.60 | 0 |
| Second run | 0.52 | 0.60 | 0.60 | 0.61 | 0.61 | 0.61 | 0.62 | 0.61 | 0.60 | 0.60 | 0.61 | 0 |
| Cores, first run | 0.78 | 0.83 | 0.73 | 0.83 | 0.80 | 0.81 | 0.76 | 0.72 | 0.62 | 0.61 | 0.66 | -16% |
| Second run | 0.80 | 0.83 | 0.73 | 0.90 | 0.78 | 0.82 | 0.81 | 0.76 | 0.67 | 0.66 | 0.68 | -10% |

One run misses the 10% for RAM by a point. Of its 14 MiB, 8 are the cache, which was still filling, and both runs are flat from period 5 on. The CPU fell because the other load had ended.
