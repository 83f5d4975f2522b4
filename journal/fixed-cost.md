# The fixed cost of a replica

## Problem

Twelve replicas at 3,000 operations a second needed about 1,200 µs of CPU per operation, five times as much as at the peak, and an idle replica took 3% of a core. Many small shards multiply that cost.
Two thirds of it were commits and peer messages that carried one or two entries. The targets were 520 µs there, 140 µs for six replicas at 20,000 a second, and 2% of a core when idle.

## Method

A virtual machine with 32 cores (AMD EPYC) ran nothing else. Each build ran in turn, three times, for 2 s of warm-up and 4 s of measurement, with one seed for all builds of a round. The builds had no LTO and 16 codegen units, except for one in `crates/vector`.
The generator was that of 0.4.0. Thread times come from `/proc/PID/task/*/schedstat`. No verified answer was wrong, and no write failed.

```sh
recallstore-bench run --replicas-per-region 4 --rate 3000 --memories 50000 --seconds 4 --warmup-seconds 2 --threads 4 --verify-one-in 10
recallstore-bench run --replicas-per-region 2 --rate 20000 --seconds 4 --warmup-seconds 2 --threads 4 --verify-one-in 10
recallstore-bench catch-up --memories 20000 --backlog 600000 --rate 2000
```

In the third round the host withheld about one core on average, and some runs show it. Equal builds differ by up to 15% between rounds, so the context switches are the better guide.

## Each step by itself

Each row adds one step to the row above. The cells list the three rounds.

| Build | 12 at 3,000/s, µs | Context switches per operation | Write p50, ms | 6 at 20,000/s, µs |
|---|---|---|---|---|
| 0.4.0 | 1,078; 1,216; 1,195 | 18.5 | 5.1; 5.6; 5.6 | 239; 237; 252 |
| The parent of these steps (7bd6a20) | 1,144; 1,246; 1,236 | 18.7 | 5.3; 6.1; 5.6 | 256; 249; 319 |
| [One eager second copy](eager-second-copy.md), and confirmations by heartbeat | 1,023; 1,158; 1,294 | 15.6 | 4.6; 5.2; 7.9 | Not run |
| Batches and commits every 50 ms, and ticks on demand | 791; 849; 922 | 10.6 | 3.8; 4.0; 4.7 | 261; 240; 306 |
| Senders write small messages themselves | 745; 821; 945 | 9.7 | 3.6; 3.9; 5.0 | 253; 236; 258 |
| Idle ticks, and one peer thread | 710; 829; 897 | 9.9 | 3.4; 4.0; 4.4 | 254; 242; 257 |
| With other changes up to the new conflict windows | 757; 773; 794 | 9.9 | 3.6; 3.7; 3.7 | 254; 236; 268 |

**Both targets are missed.** The fixed cost fell by 35%, to 773 µs instead of 520. At 20,000 a second these steps only returned the 5% that other changes had added since 0.4.0.
There a commit already carries ten writes, and the region's only peer is the eager one.

| Idle, percent of a core for each replica | 0.4.0 | Before idle ticks | With them |
|---|---|---|---|
| 12 members | 3.00; 2.68; 2.92 | 2.29; 2.05; 2.17 | 1.52; 1.44; 1.49 |
| Of that, the tick thread | 0.90 | 0.61 | 0.22 |
| 6 members | | | 1.21; 1.13; 1.22 |

On a busy machine, the idle tick thread took 0.13%, 0.23% and 0.52% with 3, 12 and 36 members, which is linear. Release 0.4.0 took 1.35% and 2.99% with 12 and 36. A node with 36 members still takes 3.2% in all, for the heartbeats.
Each heartbeat lists the connected peers, so the bytes remain quadratic. The memory check (every 20 ms) and the sampling of the request loops take 0.3% each. They were left alone, because a slower check would endanger the limit.

## Where the time goes

These are the medians of the last build, with the data in RAM. The limit is that of the cost model in `experiments/cost-model/`, which was measured on another machine.

| | 12 at 3,000/s: 0.4.0 | Now | 6 at 20,000/s: 0.4.0 | Now |
|---|---:|---:|---:|---:|
| **CPU per operation, µs** | **1,195** | **773** | **239** | **254** |
| The limit | 257 | 257 | 72 | 72 |
| Request threads | 284 | 282 | 175 | 188 |
| Commit thread: syncs, applying, and now sending | 469 | 267 | 27 | 36 |
| Peer threads | 371 | 147 | 30 | 20 |
| Tick thread, which now also sends | 44 | 41 | 3 | 3 |
| Conflicts, memory checks and the rest | 27 | 36 | 4 | 7 |
| Cores that compute, of 32 | 3.6 | 2.3 | 4.8 | 5.1 |
| Search p50 / p99, ms | 0.72 / 2.3 | 0.69 / 1.9 | 0.80 / 2.9 | 0.87 / 3.2 |
| Write p50 / p99, ms | 5.6 / 16 | 3.7 / 12.5 | 12.7 / 23 | 12.4 / 21 |

The replicas mostly wait for requests. A write waits for two commits in series, which take about 2 ms on this disk, and at 20,000 a second for the commit delay of up to 8 ms on both replicas.
The slowest writes were not traced. All replicas share one disk, so a sync can wait for those of the others.

A profile of twelve replicas at 3,000 a second divides the CPU into 65% user time, 14% writing and syncing, 9% sockets, 9% sleeping and waking, and 3% other kernel work. It ran on an overloaded machine, where groups are larger, so the kernel's share is a lower bound.

**What stands in the way.** At low load every write still needs two commits of its own, with two syncs each. That is 0.59 commits per operation, and lazy ones add at most 0.08, so a commit costs about 400 µs. The request and commit threads alone exceed the target.
What remains is to space commits at the cost of latency (the prototypes saved 29% with 20 ms), to record the synced sequences without a second sync, and to make requests cheaper. At 20,000 a second the request threads alone exceed the target by a third.

## Rejected: one peer thread

The prototypes saved 5% by replacing the pool with one thread. That gain came from the pool's threads waking each other to send, which the inline writes had already removed.

| | The pool of eight | One thread |
|---|---|---|
| Peer threads at 3,000/s, µs per operation | 143; 151; 172 | 140; 157; 172 |
| The same at 20,000/s | 21; 19; 22 | 20; 18; 19 |
| Catch-up of 600,000 entries, s | 2.34; 2.23; 2.69 | 2.47; 3.10; 3.15 |

So the pool stays, and the last build above, which had one thread, costs about 2 µs more with it. The change is `experiments/fixed-cost/one-peer-thread.patch`.

## What failed

- **Inline writes crashed replicas.** Forwarding between shards had just given peer connections a socket type that moves to whichever request loop polls it. A request that expedited an entry moved the socket, and the tick thread's next write panicked outside a runtime. Sockets of links are now pinned.
- **A blocked replica must keep fast ticks.** With 50 ms, one of two full regions used freed space 40 ms after the other, and went out of service in between. A queue that waits for disk space or index capacity now ticks every 10 ms, as before.
- **An idle replica kept a replacement source,** because nothing evaluated its expiry, and the next entry crossed between regions four times (seed 8940167). A replica now stays active until such timers have expired.
- A pause is measured between ticks. An idle replica therefore treats a pause from 750 ms as a stall, instead of from 990 ms, and catches up after one from 1.55 s.

## Simulator seeds

Of about 10,000 new seeds on five builds, one found the idle source above and four found [undercounted conflicts](conflict-windows.md). Three more failures were [diagnosed later](simulator-findings.md#the-seeds-after-batching-and-shards). Any change of the product alters a seed's schedule.

- In seed 720140 (R5, at e4b813f), a replica with a full disk lost all its links while its index was behind, which restarts the timer of its staleness. The checker excuses only a backlog that a heartbeat has announced.
- In seed 941318 (S3), a session's token named a corrupt entry that had been declared lost, where the checker expected no loss. It was not analyzed further.
- In seed 950082 (at the commit that counts late updates), a repair after several corruptions never ended. Its peer refused one entry and answered the next with a compacted range, which the replica requested again every few hundred milliseconds.
