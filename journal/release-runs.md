# The large runs of release 0.5.0

## The questions that one machine cannot answer

The earlier runs used different development builds. Since then, backlogs have got deadlines, writes slow down when compaction lags, the token merge is no longer quadratic, and a profile-guided build exists.

1. **What does an operation cost on [twelve machines](two-shards-on-twelve-machines.md), with and without the profile?** The target is 160 µs, and the last run took 213. Which rate stays within the limits?
2. **Do ten shards now meet the limits at [ten times the rate](ten-times-the-rate.md),** with the hot assistant, and through a kill, a pause, a lost region and the replay?
3. **Where do the callers' milliseconds go in that run?** Their search p50 was 14 ms, where the replicas measured 0.1 ms and the generators' own delay was 0.1 ms. The rest is either the virtual network or the wait in a replica's socket.
   So each generator now also times TCP handshakes with its region's replicas, which only the two kernels and the network take part in.
4. **Are load and bytes within 20% of the mean after a [growth](growth-under-load.md)?** The last run's samples ended too early to show that.
5. **Do [fewer hedges](small-clients.md) make many small clients cheaper** when the data does not fit in RAM?

The full size is not repeated, because it costs 330 core-hours and none of these changes concerns its nearly idle replicas.

## Method

All runs used commit 86a96823, and each ran once. The *profile-guided* build followed the steps of `scripts/build-with-profile`, with thin LTO and a profile that 7964d3ef had recorded. The *plain* build is `cargo build --release`.
Each replica had an 8-core AMD EPYC machine with AVX-512 VNNI and 1,317 MiB. The three regions were 80 ms apart, and generators with six threads routed directly.
"The five parts" are the machines' time in %: computing, network and other processes, disk, steal, and idle.

The hosts were noisier than last time. In a probe of 144 machines, the median one lost 10% and the worst 60%. So the plan of running everything side by side was dropped: the 90 quietest ran the ten shards, and the 54 that were quietest in that run then ran the others at the same time. All of it took 495 core-hours.
**The probe predicted little.** The median of those 90 had lost 4% in it, and the replicas lost 9% in the run, in bursts of up to 67% that moved between machines.

## Ten times the rate

This run used the profile-guided build and 30 generators. All 6,735,413 verified answers were right, and no replica exited.

```sh
python3 -m tools.peak init --shards 10 --memories 20000000 --memory-limit-mb 1317 --threads 6 --tuning history_retention_seconds=36 --verify-max-writes 20000 \
    --steps 200000x30,850000x1130 --fault kill:r1-1@632+15 --fault pause:r2-2@692+15 --fault kill:r3@760+60 ... -- --hot-assistant-share 0.01
```

| | Seconds 30 to 630 | The earlier run, plain | 330 to 630 | Without a region, 765 to 820 | The limit |
|---|---|---|---|---|---|
| Operations a second that succeeded | 849,253 | 848,650 | 848,686 | 747,032 | |
| **CPU per operation, µs** | **182** | 212 | **197** | 216 | 82 |
| Request threads / compaction and merges / commit and peers / the rest | 118 / 21 / 26 / 17 | 141 / 28 / 28 / 15 | 127 / 26 / 26 / 18 | | |
| Search p50 / p99 at the callers, ms | 9.3 / 250 | 14 / 403 | 10 / 339 | 88 / failures | p99 of 50 |
| Write p50 / p99 at the callers, ms | 41 / 569 | 44 / 771 | 46 / 677 | 250 / 1,354 | p99 of 100 |
| The network's round trip in a region, p50 / p99, ms | 6.0 / 56 | | 6.1 / 62 | 6.5 / 90 | |
| Failed or over 1 s | 0.25% | 0.83% | 0.39% | 13% | 0.01% |
| Device reads per search | 1.4 | 1.2 | 1.6 | 3.0 | |
| The five parts | 33 / 18 / 4 / 9 / 36 | 39 / 19 / 3 / 4 / 35 | 36 / 18 / 5 / 9 / 33 | 34 / 14 / 4 / 6 / 43, with the dead third | |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one | Failed or over 1 s |
|---|---|---:|---|---|---|
| Load | 56 / 60 / 60 | 2.9 | 11 / 9 / 3 / 7 / 70 | It waited for the generators. | |
| After a kill of 15 s | 10 | 0.8 | 22 / 8 / 3 / 1 / 66 | It waited for its sources. | 0.075%; 0.16% in the worst 10 s |
| After a pause of 15 s | 9 | 0.8 | 13 / 6 / 25 / 1 / 54 | It waited for its disk. | 0.072% until the next fault |
| After a region was killed for 60 s | 19 / 32 / 50 | 3.8 | 27 / 13 / 5 / 12 / 42 | 1.4 times the entries, and 22% steal | 7.0%, or 6.8% without `behind_token`; 20% in the worst 10 s |
| **The replay of 46.2 million entries,** without traffic | 27 / 34 / 45 | 6.9 | 27 / 11 / 10 / 5 / 47 | 21% steal | 0.24% during the partition |
| The same until all 60 replicas were identical | **21 / 36 / 52** | 6.9 | 23 / 8 / 9 / 5 / 54 | 23% steal, and its backlog paused the replay for 30 s. | |

- **The rate and the replay meet their targets, and the latency limits are missed again.** One shard alone was not run again, so the ratio of 1.14 to its cost has no newer figure.
- **The virtual network alone exceeds the search limit.** A TCP handshake within a region took 6 ms at the median and 56 ms at the p99, where the replicas answered the median search in 0.05 ms.
  Each machine's packets pass through one thread of a tunnel, which took 70% of a core on a replica and 81% on a generator. A write crosses that network four times.
- **The rest of the tail is replicas that their hosts stall.** In every period of 5 s, at least one of the 60 lost over 40% of its time to steal or to waiting for its disk, and 32 did at some time. With one such replica the p99 was 162 / 324 ms, and with four or more 324 / 677.
  One disk nearly stopped for 100 s. Its replica fell a million entries behind, refused requests, and came back unaided. Each such stall puts a region's whole load of that shard on one machine, which is already half busy. So this run cannot say what quiet machines would give.
- **The hot assistant's generator no longer collapses.** It started its requests on time, as did all others, and no operation went unsent. Its search p99 was still the worst, 805 ms against a median of 220.
  Without that generator, the earlier run had 155 / 369 ms and 0.08%, which is better than this one, with half the steal.
- **A shard at 85,000 a second still cannot lose a region.** The survivors took 4.0 cores each beside 1.7 for their network, their request threads waited 3.4 cores' worth, and the reads per search doubled. They completed 88% of the load, against 85% before.
- **The deadline for backlogs shortened that overload.** Half of the killed region had caught up after 19 s instead of 54, and the fault failed or delayed 7.0% instead of 13%.
- **The bound on garbage took effect,** on three replicas whose backlog passed 0.7. One of them reached 1, and refused 20 attempts a second on average during the partition. It was also the last one of the replay, which took 52 s instead of 41, of the allowed 60. Just after the heal, the fullest disk had 2.4 of 25.7 GB left.

## Growth

This run used the profile-guided build and three generators. The growth took 247 s, and all 194,600 verified answers were right. It had no fault; [the run with faults](growth-under-load.md#with-a-kill-and-a-lost-region) was not repeated.

```sh
python3 -m tools.peak init --memories 3000000 --memory-limit-mb 1317 --threads 6 --grow-at 100 --steps 20000x20,60000x440 --new-hosts ...
```

| At 60,000 a second | Before, seconds 40 to 100 | The copy | 10 s after the split | The cleanup | After |
|---|---|---|---|---|---|
| CPU per operation, µs (the limit is 75 to 92) | 177 | 298 | 255 | 191 | 172 |
| Search p50 / p99 at the callers, ms | 6.9 / 162 | 5.3 / 120 | 4.1 / 46 | 3.7 / 92 | 3.6 / 78 |
| Write p50 / p99 at the callers, ms | 29 / 193 | 26 / 324 | 24 / 120 | 24 / 131 | 24 / 115 |
| Both p99s while a generator lost under 5% to steal, and that share of the operations | 46 / 101; 19% | 26 / 68; 11% | 41 / 96; 60% | 23 / 81; 53% | 14 / 50; 55% |
| The p99 of the network's round trip, ms | 102 | 49 | 18 | 53 | 36 |
| Failed or over 1 s | 0.0002% | 0.0045% | 0 | 0 | 0 |

| Seconds after the start, until all were | Half / 90% / last | Limit | The five parts until 90% | The last one |
|---|---|---:|---|---|
| Ready, of the six new replicas | 48 / 88 / 88 | 8 | 10 / 7 / 7 / 5 / 71 | It waited for its turn and its source. |
| Detached | 89 / 90 / 90 | 8 | 19 / 10 / 5 / 5 / 61 | |
| Complete | 227 / 243 / 246 | 10 | 15 / 9 / 4 / 5 / 68 | 1.5 times the entries |

| Each of the twelve replicas, in seconds 400 to 460 | Range | From the mean |
|---|---|---|
| Answers a second | 4,717 to 5,362 | -6 to +7% |
| Cores | 0.64 to 1.05 | -24 to +24% |
| Stored at the end, GB | 6.3 to 6.7, and one with 8.4 | -5 to +1%, and **+27%** |

- **The time, the 99.99% and the balance of requests meet their targets, and no p99 doubled.** Of all operations during the growth, 0.0016% failed or took over a second.
- **The p99 limits were missed before, during and after the growth,** mostly on generators that their hosts stalled, as the fourth row shows.
- **One replica missed the balance of bytes.** Its excess was garbage in its log, which kept growing for 80 s after the growth and then fell. Half a minute after the traffic it stored 6.9 GB, and all twelve were within 11% of their mean. Another replica had the same peak a minute earlier.
- The cores differ although the requests do not. The machines' speeds are the probable cause, which was not measured.

## Twelve machines

This run used the profile-guided build and six generators. Its machines had lost 1 to 4% to steal in the previous run, and now lost 8%. All 553,690 verified answers were right.

```sh
python3 -m tools.peak init --shards 2 --memory-limit-mb 1317 --threads 6 --steps 20000x20,85000x905 --fault kill:r1-1@622+15 --fault pause:r2-2@700+15 --fault kill:r3@780+60 ...
```

| At 85,000 a second | Seconds 20 to 620 | The earlier run, plain | 320 to 620 | Without a region, 785 to 840 |
|---|---|---|---|---|
| **CPU per operation, µs** (the limit is 80) | **186** | 203 | **193** | 207 |
| Search p50 / p99 at the callers, ms | 3.9 / 185 | 3.3 / 30 | 4.3 / 273 | 17 / 324 |
| Write p50 / p99 at the callers, ms | 26 / 311 | 21 / 63 | 27 / 420 | 71 / 805 |
| The network's round trip in a region, p50 / p99, ms | 2.1 / 71 | | 2.2 / 111 | 3.4 / 51 |
| Failed or over 1 s | 0.034% | 0 | 0.060% | 0.23% |
| Device reads per search | 1.0 | 1.0 | 1.1 | 2.3 |
| The five parts | 17 / 11 / 2 / 8 / 62 | 19 / 15 / 2 / 2 / 63 | 17 / 11 / 2 / 7 / 63 | 19 / 10 / 2 / 5 / 65 |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one | Failed or over 1 s; without `behind_token`; in the worst 10 s |
|---|---|---:|---|---|---|
| Load | 63 / 63 / 63 | 2.7 | 10 / 7 / 2 / 7 / 74 | 32% steal | |
| After a kill of 15 s | 5 | 0.3 | 21 / 10 / 3 / 25 / 41 | 25% steal | 0.026%; 0.026%; 0.16% |
| After a pause of 15 s | 3 | 0.3 | 11 / 5 / 2 / 2 / 80 | | 0.045%; 0.045%; 0.26% |
| After a region was killed for 60 s | 7 / 10 / 10 | 1.2 | 21 / 9 / 3 / 1 / 66 | It waited for its sources. | 0.19%; 0.12%; 0.79% |

- **This run misses the latency limits and the 99.99%, which the earlier one met.** The machines were 62% idle, but the p99 of a bare TCP handshake was 71 ms. The search p99 at the replicas was between 5 and 10 ms, which misses its target too.
  Generators lost over a fifth of their time during 21% of the operations, and those had 87% of the slow ones. The six generators' search p99 was 19, 46, 48, 92, 96 and 479 ms, against the same replicas.
  In half of the periods of 5 s, a replica also lost over 40% to its host or disk, which raised the p99 from 101 / 162 ms to 229 / 439.
- **The hosts are the measured cause, but a regression is not ruled out.** The earlier build did not run on these machines. The same commit met the limits in the next table's first row, for 80 s.
- **The 160 µs are missed.** Of the 193, the request threads take 123, commit and peers 33, compaction and merges 22, and the rest 15.

### The highest rate, and the plain build

Twelve other machines and nine generators ran the profile-guided build, and then the plain one. Each rate followed the previous one, after only three minutes of churn. All 402,769 and 396,765 verified answers were right.

| Offered a second, and the seconds measured | Plain: µs | Search / write p99, ms | Failed or over 1 s | Network p99, ms | Profile-guided: µs | Search / write p99, ms | Failed or over 1 s | Network p99, ms |
|---|---|---|---|---|---|---|---|---|
| 85,000; 80 | 190 | 31 / 71 | 0 | 17 | 173 | 55 / 136 | 0.017% | 34 |
| 130,000; 30 | 184 | 46 / 149 | 0 | 19 | 171 | 60 / 185 | 0 | 36 |
| 170,000; 30 | 175 | 41 / 169 | 0 | 14 | 181 | 210 / 545 | 0.049% | 69 |
| 210,000; 30 | 177 | 110 / 324 | 0 | 36 | 166 | 324 / 878 | 0.25% | 103 |
| 255,000; 30 | 183 | Failures / 771 | 1.2% | 26 | 180 | 1,139 / 677 | 0.77% | 52 |
| 300,000; 20 | 212 | Failures / 1,000 | 16% | 26 | 195 | Failures / 805 | 11% | 35 |
| 85,000 again, after 15 s; 15 | 230 | 50 / 142 | 0 | 22 | 213 | 42 / 81 | 0 | 32 |

- **The profile saves 9% at the peak,** nearly all in the request threads, and -3 to 8% at the other rates. That is less than the 13 to 22% that we expected from one machine. Steal was 5 to 10% in both runs.
- **The highest rate within all limits was 85,000 a second, and only with the plain build.** It held the search limit and the 99.99% up to 170,000. Below saturation, the callers' search p99 was 1.6 to 3.1 times the network's own, whichever build ran.
- **Both builds saturate near 255,000 a second, for lack of CPU.** Of 300,000 they completed 253,000 and 267,000, while their machines were 13 and 14% idle and their request threads waited 3.7 cores' worth. Both recovered unaided.

## Many small clients: both runs collapsed

The growth's machines then ran two shards of the profile-guided build at 60,000 a second, with `--clients 167`, which makes 1,002 clients in each region. One run had the generator of 9cef42e3, and one the new one. All 32,747 and 32,411 verified answers were right.

| Seconds 50 to 90 | One late attempt is a stall | Two |
|---|---|---|
| Failed or over 1 s | 28% | 28% |
| The p99 of the generators' own delay, s | 9.5 | 5.2 |
| Hedged calls, and those to another region | 24%; 8% | 52%; 34% |
| Cores of all replicas for TLS handshakes | 4.9 | 3.2 |
| When it began | At the step to 60,000, on all generators. Two recovered after 30 s. | 25 s later, on a generator that lost 30% to steal |

**So the question about hedges has no answer, and the runs found something else.** Replicas logged that they were at their connection limit, and closed an old connection for each new one, while their machines were over half idle.
The probable loop is that a late generator takes the replicas for silent, its thousand clients connect to further ones, and the handshakes make it later still and evict other connections. That was not traced.
The set-up made it worse than real callers would: each generator thread ran 167 clients at 3,300 operations a second, where [the earlier run](ten-times-the-rate.md#forwarding-and-many-connections) had 100 at 2,800, and took 0.2 cores for handshakes. It is a known issue now.
