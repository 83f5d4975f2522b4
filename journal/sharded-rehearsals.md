# Rehearsals of the sharded runs

The run at the full size needs 384 machines for most of an hour, so a fault of its tools or a wrong size is expensive. Each part was therefore tried at a smaller scale first.

## The questions that one machine cannot answer

1. **Does a shard of the full size fit its machines?** That run gives each replica one core, 2,003 MiB, 6.25 million memories and a disk of its own. How long does the load take, how much disk does it need,
   and does the shard then serve its 64th of the peak through faults? Two such shards need 12 disks and page caches, and a real partition. This machine has one disk with 37 GB free.
2. **What breaks when a hundred machines start together?** On one machine, 96 processes share their cores, their clock and a network without delay or TLS for clients, so the start, the gossip
   and the spread of a revocation say little.
3. **What do forwarding and 1,000 connections to each replica cost there?** Both are paid in packets and TLS, which loopback hides.

All builds were without LTO. The commands are in [tools/peak](../tools/peak/README.md).

## On one machine

Other jobs kept its load average between 100 and 190 on 32 cores, so these runs test the tools and the answers, and their times mean little.

| Run | Faults | Verified answers | Result |
|---|---|---:|---|
| 2 shards of six, 30,000 memories, 1,000 operations a second for 50 s | A kill, a paused region, a deleted index | 694, all right | Nothing failed, and the search p99 was 7 ms. |
| 16 shards of six, 300,000 memories, 2,000 a second for 50 s | A kill, a paused region, a wiped disk | 38,813, all right | The 96 replicas got four cores. The generators started requests up to 3 s late, and 31% of the second half's operations failed or took over a second. |

## Two shards of the full size

Twelve 1-core machines (AMD EPYC) with 2,003 MiB, in three regions 80 ms apart, held 12.5 million memories. Three 1-core generators routed directly, and one assistant had 1% of the traffic. The server was built shortly after 4303250.
2,656 operations a second are two shards' part of the peak. All 71,462 verified answers were right.

| Seconds | 40 to 90 | 340 to 450, with one rebuild | 460 to 510 |
|---|---|---|---|
| Operations a second | 2,652 | 2,663 | 7,982 |
| **CPU per operation, and its limit, µs** | **1,318** / 128 | **1,410** / 111 | **688** / 104 |
| Search p50 / p99 at the callers, ms | 5.8 / 120 | 3.9 / 85 | 22 / 420 |
| Write p50 / p99, ms | 14 / 142 | 12 / 101 | 41 / 339 |
| Failed or over 1 s | 0 | 0.0003% | 0.13% |
| Device reads per search | 7.9 | 5.5 | 4.5 |
| Computing / network and other processes / disk / steal / idle, % | 29 / 16 / 3 / 11 / 40 | 31 / 17 / 4 / 8 / 40 | 46 / 25 / 2 / 16 / 10 |

| Phase | Half / 90% / last, s | Limit, s | The same five parts until 90% | The last one | Failed or over 1 s |
|---|---|---:|---|---|---:|
| Load | 734 / 735 / 735 | 68 | 46 / 26 / 2 / 12 / 14 | All waited for the last generator. | |
| After a kill of 20 s | 1 | | 62 / 12 / 8 / 4 / 14 | | 0.002% |
| After a region was killed for 30 s | 3 / 3 / 3 | 0.1 | 48 / 10 / 4 / 10 / 29 | 32% steal | 0.006% |
| After a partition of 45 s | 2 / 3 / 3 | 0.1 | 30 / 20 / 3 / 5 / 43 | 1.2 times the CPU for each entry | 0.0007% |
| The rebuild of 6.25 million vectors | 124 | | 72 / 17 / 3 / 8 / 0 | It was busy. | 2 operations before the higher rate |

- **The size fits.** A replica needed 16.4 GB of disk after the load, and at most 20.0 GB, and none exited. The load is nearly CPU-bound at 8,500 entries a second, so the full size needs 13 minutes and about 80 core-hours for its load alone.
  The rebuild of 30 million vectors is five such replicas.
- **The latency limits are missed,** with a search p99 of 85 to 120 ms against 50. The cache was still filling after the load, and the replicas' own p99 was between 25 and 100 ms.
- **A machine with 220 operations a second pays mostly fixed costs and cold caches:** the CPU per operation halves at three times the rate.

## Sixteen shards on 96 machines

The same kind of machines held 2 million memories, which fit in RAM, with six 2-core generators. The server was 1826af7. All runs used the same machines, once each.

| | Direct | Direct, at twice the rate | Forwarded | 1,000 connections to each replica |
|---|---|---|---|---|
| Operations a second that succeeded | 21,274 | 42,472 | 21,210 | 12,935 of 21,283 |
| **CPU per operation, µs** (the limit is 73) | **928** | **660** | **1,235** | **1,298** |
| Search p50 / p99 at the callers, ms | 4.6 / 81 | 26 / 155 | 11 / 239 | Over 10 s |
| Search p99 at the replica, at most, ms | 2.5 | 5 | 5 | 5 |
| Write p50 / p99, ms | 14 / 142 | 37 / 354 | 21 / 239 | Over 10 s |
| The generators' own delay, p99, ms | 15 | 57 | 19 | Over 10 s |
| Failed or over 1 s | 0 | 0 | 0.03% | All |
| Computing / network and other processes / disk / steal / idle, % | 20 / 16 / 4 / 9 / 50 | 29 / 20 / 4 / 8 / 39 | 27 / 27 / 3 / 11 / 32 | 17 / 16 / 2 / 8 / 57 |
| Verified answers | 47,547, all right | In the same run | 16,865, all right | 12,127; see below |

| Phase of the direct run | Half / 90% / last, s | Limit, s | The last one |
|---|---|---:|---|
| Start, until ready | 4 / 4 / 4 | | 28% steal |
| Load | 25 / 26 / 26 | 1.8 | 38% steal |
| After 32 replicas of one region were killed for 30 s | 2 / 3 / 3 | 0.2 | 1.3 times the entries, and 44% steal |
| After a wiped disk | 5 | 1.5 | |
| A revocation, under load | 0.47 / 0.58 / 0.74 | 0.08 | |

- **Nothing broke in the start or the gossip.** The shards' loads were within 30% of their median, the hot assistant's included.
- **The lost region failed or delayed 0.081%,** and 0.002% without `behind_token`. The worst 10 s had 0.57%.
- **The callers' p99 is 30 times the replicas' own.** The time is lost outside the handler, on machines of which some lost 30 to 50% to steal for seconds. 81 ms is also the round trip to another region, so hedges may be what ends those waits.
  The run did not separate these causes. Count the hedges before the run at the full size, or give each replica two cores.
- **Forwarding costs a third more CPU here,** where fixed costs dominate, and triples the p99, probably because a request needs two machines that are not stalled. The replicas refused 190 attempts a second with `overloaded`, against 7.
- **The run with many connections measured the generators, not the cluster.** 3,000 clients started at the full rate, and had to open 96,000 TLS connections from twelve cores. The generators fell 10 s behind, and handshakes still took 3.4 of the
  replicas' cores in the second half. The rate had returned to 18,700 when the minute ended. The next attempt needs a slow first step and more generator cores.

That run also reported 34 wrong answers. The 32 that were printed were writes that ended as unknown with the cause `invalid_timestamp`: the generator had delayed a first attempt by over 500 ms, while its hedge stayed in doubt.
The client is right to report that as unknown, so the generator now counts it as a failed operation. The cause of the other two is not known, because a generator prints only ten.

The first start failed on every machine, because `pathlib` had turned `./recallstore` into a name that is looked up in `PATH`. No local run had used such a path.
