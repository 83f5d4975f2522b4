# The peak on one machine

## Problem

Twelve replicas and the generator on one 32-core machine completed 28,000 to 80,000 of 85,000 operations a second, and we did not know why.

## Causes

Zen 5 virtual machines, thin LTO, 200,000 memories, one run of 5 or 6 s for each figure. The benchmark now reports CPU steal and disk writes.
Steal was at most 1.7 cores in this table, so it is not the main cause.

| RAM limit per replica | Generator threads | Completed per second | Per core | Search / write p99, ms |
|---|---|---|---|---|
| None, on tmpfs | 14 | 65,800 | 3,102 | Refusals |
| None | 8, 14 | 76,200 to 79,200 | 4,011 to 4,595 | 354 to 1,004 / 432 and more |
| 1,500 MiB | 14 | 78,000, 84,500 | 4,133, 5,403 | 688 / 877, 133 / 277 |
| 768 MiB | 14 | 84,300 to 84,600 | 5,220 to 5,493 | 11 to 342 / 47 to 401 |
| 768 MiB | 10 | 84,500, 84,600 | 5,724, 6,000 | 33 / 55, 9.9 / 38 |
| 512 MiB | 14 | 41,700 | 3,013 | Refusals |

1. **First touches of memory.** Without a limit the page cache grows by about 1 GB/s, and these machines fetch each new page from their host. That took 20% of a profile's
   samples, or 5.7 cores: 7% for merges, 4% for the log and 3% for flushes. Under the limit of 768 MiB, pages are reused, and it took 1%.
2. **The shared disk.** The replicas write 1.0 to 1.1 GB/s through one queue, and some of these machines sustain only 0.44 GB/s after their first 13 GB. At 512 MiB, searches also had to read
   behind those writes, 1.4 times each, and most were refused.
3. **Shared CPUs.** Replicas and generator use 22 to 24 cores. Runnable threads waited for another 4 to 22 cores' worth of time, more with more generator threads. The generator itself
   started 1% of its requests at least 4 ms late, which alone nearly uses the search limit.

Four replicas with the same load each have a search p99 of 2.5 to 4.4 ms and a write p99 of 25 to 39 ms while steal is under one core. Three replicas with twice that load completed
all of it, with 4.4 / 37 and 39 / 101 ms. At 2.75 times, after the data had outgrown their caches, they completed 57%.

## Attempts

| Change | Result | Kept |
|---|---|---|
| New runs are synced every 1 MiB instead of 8 | Write p99 on four replicas: 38 to 26, 29 to 29, 31 to 25 ms | Yes, at 2 MiB, so that a slow fsync does not limit merges |
| Replicas flush at different times | 38 to 25, 29 to 47, 31 to 30 ms | No |
| Merges write the index directly | No limit, 70,000 a second: 4,197 to 4,703 per core, with less steal; p99 still 144 / 245 ms | No; views then read the disk although RAM is free |
| Flushes do too | Four replicas: 2.8 / 23 ms. Twelve: 38,000 of 85,000 | No |
| More event loops, from 45% utilization instead of 70% | Twice the wait for a CPU, -2% per core | No |
| Fewer, from 85% | +1% and +4% on twelve. Search p99 on four: 2.5 to 4.0 and 3.4 to 5.2 ms | No |
| Maintenance at nice 15; `SCHED_BATCH`; separate CPUs for the generator and each three replicas | No clear gain in any | No |
| A write's entry goes into its origin's entry cache | +1% in a concurrent comparison; 2.7 to 2.4 disk reads per search at 192 MiB | Yes |
| A tail's table has 8 B per key instead of 32 and is reserved at once; views bisect to a changed id | With the previous row, +2.9% and +4.0% in concurrent comparisons | Yes |

`experiments/peak-load/variants.patch` has the variants.

The last row's comparisons also include the 2 MiB sync, the changes of `failover.md`, and two that were not timed apart: the entry cache prefetches before it shares a block,
and the Rust client parses dates and ids without copying them.

A trace now stops once no older row of a tail can be among its 1,000 versions. After 100,000 overwrites it takes 5.3 to 6.1 ms, against 32 ms on another machine before.

## The round as a whole

Alternating with its start, f2e463a, on one AVX2 machine with thin LTO. The second pair lost up to 15 cores to its host, and the first run was on a new machine.

| Before, after | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| 12 replicas at 40,000 a second: per core | 3,344, 5,179 | 2,943, 3,513 | 4,820, 5,411 |
| Search p99, ms | 377, 1.9 | 3,867, 2,130 | 3.0, 1.8 |
| Two replicas beside an import: write p99, ms | 44, 36 | Refusals in both | 74, 33 |
| One million memories under the RAM limit: search p99, ms | 6.9, refusals with 5 to 9 cores of steal | Refusals, 9.0 | 6.6, 6.7 |

On a machine that keeps the pages that it has once touched, and after 20 minutes of other runs, three runs without a limit each completed over 83,000 of 85,000. That supports the first cause.

## Memory latency

`main-job-cost.md` inferred that the CPU time goes to memory. A pointer chase on the idle machine measures 5 ns per load in 256 KB, 18 ns in 4 MB, 169 ns in 32 MB and 203 ns in 256 MB
(176 with huge pages). A search's handler takes about 90 µs at the peak, or 450 such loads, and its profile is led by the first accesses to codes, entries and ids.

**Wrong guess: the virtual CPUs slow each other down as hyperthreads.** `openssl speed` ran as fast in each of 32 processes as in one.
