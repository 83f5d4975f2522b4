# What the fixes of release 0.4.0 cost together

Each fix records its own cost in [bugs](bugs), mostly without a measurement. These runs time the main job against release 0.3.0 (a001039), on a shared 32-core AMD EPYC host, in alternating order and without warm-up runs.

```sh
recallstore-bench run --replicas-per-region 4 --rate 40000 --seconds 20 --warmup-seconds 2
```

| Series | Build | Operations/s per core | Search p50 / p99, ms | Write p50 / p99, ms | Generator's start delay p99, ms | CPU steal |
|---|---|---|---|---|---|---|
| 1 | a001039 | 3,290 | 9.86 / 1,565 | 105 / 1,892 | 1,556 | 8.32 |
| 1 | 647764b | 4,061 | 6.43 / 922 | 40.2 / 1,278 | 918 | 4.28 |
| 1 | a001039 | 4,517 | 0.67 / 75 | 12.4 / 446 | 69 | 0.02 |
| 1 | 647764b | 4,126 | 0.65 / 3.8 | 13.0 / 37 | 1.0 | 0.03 |
| 1 | a001039 | 4,614 | 0.59 / 2.7 | 10.4 / 25 | 0.7 | 0.01 |
| 1 | 647764b | 4,343 | 0.61 / 2.9 | 12.7 / 49 | 0.8 | 0.03 |
| 2 | a001039 | 3,618 | 1.03 / 1,221 | 26.4 / 1,565 | 1,221 | 0.54 |
| 2 | 6ef77af | 3,667 | 1.05 / 444 | 16.6 / 631 | 401 | 2.13 |
| 2 | a001039 | 4,075 | 0.74 / 4.7 | 12.7 / 53 | 1.4 | 0.68 |
| 2 | 6ef77af | 4,165 | 0.96 / 1,114 | 18.1 / 1,466 | 1,114 | 0.39 |
| 2 | a001039 | 4,028 | 0.79 / 5.7 | 12.5 / 44 | 1.8 | 1.37 |
| 2 | 6ef77af | 3,564 | 1.40 / 11 | 19.6 / 57 | 3.8 | 4.05 |
| 3 | a001039 | 3,226 | 3.73 / 2,277 | 47.1 / 2,589 | 2,261 | 5.38 |
| 3 | a2d876d | 3,509 | 1.32 / 24 | 18.9 / 78 | 8.0 | 3.40 |
| 3 | a001039 | 4,340 | 0.90 / 1,008 | 15.2 / 1,352 | 1,004 | 0.37 |
| 3 | a2d876d | 4,051 | 0.68 / 4.0 | 13.4 / 49 | 1.0 | 0.03 |
| 3 | a001039 | 4,819 | 0.73 / 545 | 13.8 / 909 | 541 | 0.02 |
| 3 | a2d876d | 4,109 | 0.67 / 3.4 | 13.3 / 48 | 0.9 | 0.04 |

No run had a wrong answer, a refusal or an unknown outcome.

The median throughput per core fell by 9% in the first two series and by 7% in the third, and the ranges overlap. The last four runs of series 1 and 3 had a quiet host. They show 6% to 15% less throughput, and in series 1 up to 2.3 ms more for the median write. The second sync of each commit is the likely cause of that latency, but it was not measured alone.

In the first two series, half of the runs of each build had a stall that also delayed the generator. In the third, all runs of a001039 had it, and no other. Its cause was not traced, so the tails do not separate the builds.
