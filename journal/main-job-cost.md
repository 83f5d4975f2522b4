# Where the main job's CPU goes

All runs: 12 replicas and the load generator on one 32-core Zen 5 virtual machine on a shared host, 200,000 memories, 40,000
operations a second for 8 s, one run each. Equal configurations differed by up to 15%, so smaller differences mean nothing.

## Roofline

From the hardware's single-core figures, with warm caches. The traffic returns about 17 memories per search, because 6% of
searches have a k of 80 or 500.

| Step | Bound | Baseline, measured |
|---|---|---|
| Search: 11 µs request, 5 scan, 17 x 1 read and render | 33 µs | about 290 µs |
| Write at its origin: 11 request, 5 prepare | 16 µs | about 90 µs |
| Each of 12 replicas: 1 TLS, 2 append, 1 derive, 2 flush and merge, 1 share of a sync | 7 µs | 38 µs |
| Operations/s per core | 19,000 | 2,764 |

The split of request time between searches and writes is estimated from a profile. The profile is flat. A sequential search that
costs 53 to 82 µs on a busy 2-core machine cost 187 µs here, where a thread sleeps between requests: a third of that was the
interrupt that wakes the client and the switch out of idle. The rest ran about twice as slowly, which we attribute to cold caches;
the machine has no cycle counters to confirm it.

## Attempts

| Change | Per core, without | With | Kept |
|---|---|---|---|
| Commits up to 5 ms apart when the last group had several items. Commit threads: 3.6 to 1.6 cores | 2,652 | 3,188 | yes |
| The same with 9 ms. Write p99 17 to 26 ms | 4,546 | 4,816 | no |
| Three independent event loops instead of work stealing | 3,188 | 3,274 | see below |
| One request thread per replica instead of three. Request threads: 8.8 to 5.9 cores | 3,188 | 3,811 | see below |
| Peers on the request thread too. Search p99 16 to 48 ms | 3,811 | 3,977 | no |
| Connections move to a further loop at 70% utilization instead of 40% | 3,832 | 4,546 | yes |
| A cache of the entries that searches read | 4,097 | 4,546 | yes |
| glibc's allocator instead of mimalloc | 3,275 | 2,803 | no |
| A cgroup limit of 768 MiB per replica (not a code change). Search p99 43 to 4.8 ms | 3,275 | 4,546 | |

The runs with 3,832, 4,097, 4,546 and 4,816 had that limit and `codegen-units = 1`, whose own gain was not measured and which was not kept.

**The first guess, that work stealing was the cost, was wrong.** What matters is how many threads share the load, since each sleeps
more and has colder caches. One fixed thread would cap a replica at one core, so the server starts with one loop and moves
connections, sockets included, to further ones as utilization rises.

**The second wrong guess was the disk**, for the latency tail: on tmpfs the p99 was ten times worse. This virtual machine faults each
untouched page in from its host, and `init_pages_in_batches` led the profile. A memory limit makes the kernel reuse pages.

**Memory.** With a limit of 192 MiB, all replicas were killed: a budget of 96 MiB gave 178 MiB of anonymous memory, 137 without
transparent huge pages, and 130 with a shorter purge delay as well. The default budget now subtracts a fixed 96 MiB, and small budgets
turn huge pages off.

## Second round

Same workload with a limit of 768 MiB, on VMs whose hosts were busy: the hypervisor withheld between 1 and 87 CPU-seconds in a run. Each
figure is one run, and only those in one row come from the same machine.

| Change | Per core, without | With | Kept |
|---|---|---|---|
| A circular entry cache with batched prefetches, and rendering without serde (not measured apart) | 3,569 | 4,167, 4,187 | yes |
| jemalloc instead of mimalloc | 4,167 | 3,949 | yes, for its memory |
| Commits up to 8 ms apart instead of 5. Write p50 10 to 14 ms | 3,480, 3,492 | 4,083 | yes |
| Fat LTO with one codegen unit. The build takes 298 s instead of 75 | 3,159, 3,108 | 3,317 | yes |
| Local writes go to one peer at once, and to the others in batches (`experiments/main-job-cost/one-eager-peer.patch`) | 4,167 | 3,915 | no |
| Busy loops wake at most once a millisecond (`coalesced-wake-ups.patch`). Search p50 0.5 to 1.4 ms | 4,083 | 3,952 | no |
| The same on a machine that lost half its CPU time | 3,317 | 3,470 | no |
| No transparent huge pages, or a slower return of freed memory | 3,628 | 3,128 to 3,505 | no; the host got busier during these |

The commit interval was measured with a delay of 2 ms per item. The product uses 1.5 ms, so that two concurrent writers wait less.

**Wrong guess: wake-ups dominate a request.** A sequential search costs twice as much on an idle 32-core VM as on a busy small one, so
batching wake-ups should have saved a third. It saved nothing, and saturated loops that never slept still took 185 µs per operation. What
remains fits memory latency: a lookup in the old entry cache cost 0.8 µs, and `malloc` led the profile.

**Wrong guess: fewer messages are cheaper.** With one eager peer, groups had fewer items. The likely effect is that commits came sooner.
Commit and peer threads used 2.9 cores at 15,000 operations a second and 3.2 at 40,000, so their cost follows commits, not entries.

**Memory.** With a budget of 128 MiB, a replica had 210 MiB of anonymous memory under mimalloc and 107 MiB under jemalloc. At 20,000
operations a second and a limit of 256 MiB, which is less than the default leaves for that budget, replicas died with mimalloc and with snmalloc. Both keep a heap for each thread, and cached data
is freed by other threads than allocated it. jemalloc costs 5% of throughput, and a build needs `make`.

## Where the time goes now

One profile at 38,000 operations a second, before the longer commit interval and fat LTO:

| Threads | Cores | Of that in the kernel | µs per operation | Bound |
|---|---|---|---|---|
| Requests | 5.85 | 1.87 | 153 | 28 |
| Peers | 1.79 | 0.67 | 47 | 7 |
| Commit | 1.43 | 0.80 | 37 | 11 |
| Flush, merge, compaction, scrub, tick | 0.91 | 0.41 | 24 | 7 |

Three times Redis would be about 78 µs per operation. The kernel alone takes 98 µs here, and `writev` of one response 25 µs, against 11 µs
for a whole empty request on the machine of the targets. No function of ours has more than 2% of the samples. Closing the gap would take
fewer system calls than requests (multiplexed clients), and fewer than twelve durable copies of each write.

## The second round as a whole

Alternating with the baseline on a busy AVX2 host gave 4,764, 4,700 and 4,585 per core, against 3,228, 3,288 and 3,357. That ratio of 1.43 is
**below** the 1.55 that the first round had on another host (4,638 against 2,989). So the gains above, each measured under a memory limit, do not
show in this comparison without one. Keys, metrics and new compaction policies arrived in between. The two rounds' builds were not timed against each other.

## Third round: concurrent comparisons

Single runs could not resolve less than 15%. So this round ran **two 12-replica clusters at the same time** on one machine, with the same seed and
18,000 or 22,000 operations a second each. Both see the same host, and identical builds differed by 0.5%. The hosts were busy, and costs that follow commits weigh more
at this rate than at the peak. `experiments/main-job-cost/tuning-variables.patch` has the variants.

| Change | Operations/s per core | Kept |
|---|---|---|
| Cache hits share their block instead of being copied; measured together with the overload check and its scheduler | +0.5%, -0.1% | yes |
| No huge pages | -0.3% | yes, see below |
| Profile-guided optimization, with a profile that was stale for a few functions | +3.6%, +4.6% | no; it needs two builds and a training run |
| Freed memory is returned after 10 or 20 s instead of 2 | +5.7%, +3.4% | no; it uses the margin under a RAM limit |
| Merges of at least 8 runs instead of 4 | +4.9% | no; a cold search reads every run |
| One eager peer, with the commit interval held at 8 ms. Write p50 21 to 24 ms | +4.6% | no; one slow peer then delays writes |
| Commits up to 5 ms apart. Write p50 16 to 11 ms | -4.9% | no |
| Streams between regions are batched for 60 ms instead of 20 | +2.4% | no; it delays region durability |
| Peer threads wake at most every 1 or 2 ms | -1.9%, +2.8% | no |
| Event loops wake at most every 0.5 or 1.5 ms. The sleep counted as load, so more loops started | -14%, -7% | no |
| Every 1 ms, with one loop | +4.4% | no |
| Direct writes of all index runs | +6.0%, -2.1% | no |
| Views are repacked from four segments on | 0% | no |

Pinning each replica to two virtual CPUs, in a run by itself, lowered 4,832 to 3,680 and could not hold 40,000 a second.

**No change gains more than 6%, and all together would not reach 8,000.** Two profiles say why:

- A sequential search of 100 memories costs 80 µs. Our handler, from parsing to rendering, has 25% of the samples. The interrupt that wakes the client has 27%,
  going to sleep 16%, and the rest of the kernel about 23%. So waking and sleeping alone take the whole target of 35 µs on these virtual machines.
- In the main job the same handler takes about 115 µs instead of 20. Its assistants are somewhat larger and change between searches, but even the scan runs at an estimated
  5 GB/s instead of 21. Profile-guided optimization barely helps, so the time goes to memory and not to instructions. Twelve replicas and the generator share what the machine reports as one 32 MB cache.

With two replicas at the same load per replica, the figure is 7,200 to 8,900 per core.

**Huge pages caused the 10 ms tail.** Lightly loaded replicas often had a search p99 of 9 to 10 ms. A trace of event loops that were busy for over 4 ms
found them in page faults, or waiting for the row tail while the commit thread grew its tables. Touching 2 MB for the first time takes about 15 ms here.
Without huge pages, and with tails that are reserved in advance, three replicas had 25 such periods in 4 s instead of 76, and the p99 of two replicas
fell from 9.6 to 1.7 ms. Each pair of figures comes from two machines.

## The third round as a whole

Commit d615760 with the default release profile, alternating with the baseline on one 32-core AVX2 machine without a RAM limit. Each run had a new seed
and about 70,000 verified answers, none of them wrong. The first pair ran on a new VM.

| Build | Operations/s per core | Search p50 / p99, ms | Write p50 / p99, ms | CPU steal, s |
|---|---|---|---|---|
| Baseline | 2,984 | 11 / 1,696 | 35 / 1,901 | 132 |
| d615760 | 5,017 | 0.59 / 2.9 | 11 / 24 | 20 |
| Baseline | 3,176 | 0.97 / 367 | 9.5 / 412 | 46 |
| d615760 | 4,520 | 1.0 / 47 | 14 / 89 | 66 |
| Baseline | 3,027 | 0.68 / 37 | 6.0 / 61 | 2.0 |
| d615760 | 5,565 | 0.48 / 2.4 | 9.8 / 17 | 0.1 |
| Baseline | 3,022 | 0.69 / 46 | 5.9 / 59 | 1.4 |
| d615760 | 5,466 | 0.51 / 2.3 | 10 / 18 | 0.2 |

The ratio of the medians is 1.73, and that of the two quiet pairs 1.82. The median write takes 4 ms longer than the baseline's.
With 7,000 operations a second for each replica, four replicas served 6,388 per core and two 8,822.

**Two runs under the target's RAM limit were far worse.** Both had high steal, and neither was repeated or alternated with an older build, so a regression is not excluded.

- Twelve replicas with 192 MiB each, on one disk, served 10,000 a second at 2,069 per core with 2.0 disk reads per search. Offered 20,000, they completed 5,240, with
  10.7 reads and 86 KB per search. Nothing was refused as `overloaded`: the generator could not send 38% of its requests. No replica died. Steal was 133 s in 42 s.
- One replica with 1 million memories and 401 MiB, beside one on tmpfs, completed 12,503 to 13,160 of 14,000 in three periods. Of all searches, 5% to 11% were refused as `overloaded`,
  and their p50 was 25 to 247 ms. An earlier build had a p99 of 6 to 10 ms on another machine. Steal was 166 s in 49 s.
