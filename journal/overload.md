# Overload

## Problem

Twelve machines completed 39,600 operations a second when offered 40,000, and 22,000 to 28,000 when offered 85,000, with latencies over 10 s.
The queues for threads, disk reads and commits had bounds. Requests that waited for an event loop had none.

One machine reproduced it. Offered 150,000, it completed 40,000, refused almost nothing as `overloaded`, and accepted 3,900 connections a second.
Late answers made clients hedge and avoid their replica. Each replica then served more assistants, so the profile shifted to cache misses.
**The guess that reconnections were the cause was at best partial:** this run had no TLS, and accepting did not show in its profile.

## Method

Four replicas with one event loop each, so that the generator is not the limit. One run of 3 s for each cell.

```sh
recallstore-bench run --regions 1 --replicas-per-region 4 --tuning worker_threads=1 --memory-limit-mb 2000 --threads 12 \
    --seconds 3 --warmup-seconds 2 --verify-one-in 50 --rate 25000,50000,100000,20000
```

## Attempts

| Completed per second, on one machine, when offered | 25,000 | 50,000 | 100,000 |
|---|---|---|---|
| No refusals. Search p50 is 1.8 s and 6.1 s in the last two | 24,958 | 27,997 | 26,089 |
| 1. Refuse every request that waited over 50 ms (with 12,000 in flight instead of 4,096, and no RAM limit) | 24,928 | 9,587 | 349 |
| 2. Refuse every second one, and limit the client's attempts in flight | 24,900 | 38,572 | 40,758 |
| 3. The same with free failover, on a machine half as fast (chosen) | 21,001 | 23,944 | 23,190 |

**Refusals alone made it far worse.** Reading a request and writing any response costs about 40 µs here, against about 110 µs for an answer.
At four times the capacity, the loops did nothing but refuse. So the server always answers half, and the client must not send the excess.

The client's limit counts attempts in flight and not a rate, so its feedback needs no clock and no window. Each refusal lowers it by one and 20 answers
raise it by one, which leaves about 5% of refusals on the wire.

**Attempt 2 charged each failover to a budget of 5%.** On twelve machines it completed 70,200 of 85,000 and 108,700 of 170,000, but it also refused
1.8% at 40,000. Some machines lost a fifth of their CPU time to their host, and the likely cause is that their excess used up the budget.
An attempt that is not sent costs nothing, so failover is now free, and only a further round needs budget. A displaced request may use half of another
replica's limit, so under general overload requests stay where their caches are warm. Attempt 3 was not run on twelve machines.

## The disk

Twelve replicas with 192 MiB each on one disk still collapsed. They served 19,900 of 20,000 operations a second, but 3,423 of 40,000, with no refusal and latencies over 10 s.
Up to 1,024 requests could wait for their turn to read, for any time. With a wait of at most 100 ms, the same run completed 14,440: all writes, and 17% of the searches.
That is below the capacity, probably because the accepted writes keep changing the cached assistants. One run each.

Also lowering the client's limit after `not_after_exceeded` or a replication timeout gave no clear gain: 93,700 against 90,300 of 130,000.

### Whether clients sustain it

An overloaded cluster makes 5 to 8 disk reads per answered search, against 2.3 at 20,000 a second. The guess was that hedges and failover move requests to cold caches.
`experiments/peak-load/variants.patch` has the variants. One run each, with the rates in this order:

| Completed per second (reads per search), when offered | 24,000 | 40,000 | 20,000 |
|---|---|---|---|
| Unchanged | 13,747 (5.6) | 17,228 (7.8) | 12,708 (8.2) |
| Reads avoid a replica only after a hedge has won | 17,236 (4.4) | 17,443 (6.1) | 10,927 (7.1) |
| Writes too | 14,045 (4.5) | 18,992 (6.1) | 12,701 (7.1) |
| No hedges | 17,740 (4.2) | 18,897 (5.4) | 13,712 (6.7) |
| Nor failover to a replica that refused within 1 s | 19,102 (3.5) | 17,366 (5.7) | 12,074 (6.0) |

Clients cause about a third of the reads, but no variant restored the throughput, so none was kept. The reads also rise from period to period without them, probably
because the accepted writes double the data during such a run.

## Choices that were not measured

- The threshold is 50 ms and not the usual 5 ms. Clients that keep a few hundred requests in flight form a stable queue of tens of milliseconds,
  and should get no errors.
- Delay runs from a task's wake-up to its poll. tokio's multi-threaded scheduler runs the last woken task first, which would hide a standing queue,
  so the loops use its single-threaded one.

## The Python client

This section describes the client before `feedback-loops.md`. It has no adaptive limit, but a call keeps one of its 32 slots while it backs off. One client sent reads for 6 s to two mock servers, which answered
after 50 ms and refused a fixed share as `overloaded`. One run each:

| Attempts per second (most in flight) | No refusals | Half refused | All refused |
|---|---|---|---|
| 100 calls a second | 100 (8) | 194 (18) | 64 (24) |
| 1,000 calls a second | 508 (32) | 391 (32) | 66 (32) |

A saturated client thus sends less after refusals. A lightly loaded one sends up to twice as much, since a replica whose CPUs are overloaded refuses at most half.
The Rust client's limit was not ported: it never falls below four attempts for each replica, so it would hardly affect a lightly loaded process.
