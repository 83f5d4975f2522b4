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

## Open

- At the full peak the one disk takes 1.0 to 1.2 GB/s and the latency limits fail.
- Each returned memory costs about 4 µs to read and render.
- A cold search reads each result separately; `cold-reads.md` measures two better ways.
- Shipping eagerly to one peer of the region, and in batches to the others, would halve the messages. Not built: a read with a token on
  those others would wait longer.
