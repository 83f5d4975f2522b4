# Latency when a replica fails

## Problem

The worst second's p99 should stay within 50 ms when a replica is killed, paused or gets a slow disk. Writes took 64 to 68 ms on four replicas, and up to 635 ms on twelve.

## Method

Four replicas, each with the load that one of twelve has at the peak, on 32-core Zen 5 virtual machines with thin LTO. Each cell is one run.
`experiments/failover/attempt-trace.patch` printed the attempts of every request over 45 ms, which showed six separate causes.

```sh
recallstore-bench run --regions 1 --replicas-per-region 4 --rate 45000 --write-share 0.5556 --threads 12 --memory-limit-mb 2000 \
    --seconds 6 --warmup-seconds 2 --verify-one-in 50 --scenario kill
```

| Worst second's search / write p99, ms | Kill | Pause | Slow disk |
|---|---|---|---|
| Before, on two machines | 36 / 326, 49 / 129 | 13 / 228, 23 / 169 | 91 / 344 |
| With 1, and the smaller tails and staggered flushes of `peak-load.md` | 48 / 71 | 11 / 136 | 8 / 50 |
| Also 2 to 4, and runs synced every 1 MiB | 35 / 37 | 8 / 27 | 22 / 168 |
| Also 6, synced every 2 MiB and not staggered | | | 10 / 42, 11 / 46 |

The second row's build also ran on twelve replicas, at 60,000 a second with 1,500 MiB each. Their worst write p99 was 631 to 1,196 ms, and 565 ms without a failure.
Failures among twelve replicas were never run at the full peak.

The steps of one row were not timed apart; the traces are their evidence.

## Causes

1. **One successor took the whole load.** The client failed over to the next URL, which then had twice its load with cold caches, and queued requests for 59 ms.
   After a region's last replica, the next URL was in another region. Sessions then waited for their own writes, and the write p99 stayed at 30 to 36 ms instead of 20.
   The Rust client now knows regions, and both clients spread a failed replica's assistants over the rest of its region.
2. **A kill looks like a pause.** No connection failed for at least 40 ms after SIGKILL, presumably because Linux frees a process's memory before it closes its sockets.
   Reads found the silence after 21 ms, but each write waited for its own hedge delay of 36 to 45 ms, and then took 14 ms. Now one request's finding applies to the others.
3. **Hedges superseded each other.** A receipt counts only if no later attempt is in doubt, and the client answered a superseded receipt with a new attempt at once.
   That superseded the pending hedge, whose receipt did the same: some writes were sent six times or more. Each attempt also moved a replica's clock, so other writes got
   `not_after_exceeded`. The client now waits for the pending hedge.
4. **The descriptor table.** A delay makes clients open connections. At each doubling of a process's table, Linux waits for an RCU grace period, here 12 to 31 ms,
   in the event loop that accepts them. That delays more requests. Every run began with such stalls of 60 to 100 ms, which the warm-up hid, and so did a restarted replica.
   The server and the load generator now enlarge the table at their start. With only this undone, over 2,600 requests of the warm-up were slow; with it, usually none, but 500 to 1,600 in two of five runs.
5. **Flushes on the shared disk**, which fell into the last second of these runs. See `peak-load.md`.
6. **The fault injection.** Moving the replica into a cgroup and installing its disk limit stalled the healthy replicas too, even their searches. The benchmark now does both beforehand.

**Wrong guesses:** that sessions waited for the 400 ms after which a silent source is replaced, and that the commit thread closed merged files. No trace showed the first,
and the scrub thread already did the second.

## What remains

A restarted replica gets all its assistants back at once, with cold caches. That is the 35 ms after a kill. A gradual return was not tried.
The Python client does not hedge, so a pause costs its requests 1 s. (`feedback-loops.md` later changed both.)

With the final build on a slower AVX2 machine, twelve replicas at 40,000 a second met the goal in all nine runs. Four replicas at the peak load clearly met it in one of nine,
with write p99s of 40 to 112 ms in the worst second. Without any failure, their write p99 over the whole run was already 39 to 49 ms there, against 25 to 39 on the machines above.

A second AVX2 machine, with thin LTO, had a write p99 of 23 to 32 ms without a failure, also right after 20 GB of other writes. It met the goal in four of nine runs (32 to 104 ms).
Twelve traced runs on a third show where the misses are. Without the one that lost 12 cores to its host:

| Write p99, ms, in the second | Kill | Pause | Slow disk |
|---|---|---|---|
| Of the failure | 24, 55, 30, 27 | 54, 30, 23 | 29, 34, 30, 30 |
| Of the return or the next, whichever is worse | 76, 47, 62, 71 | 49, 41, 64 | 51, 418, 33, 37 |

So the failure itself now usually meets the goal, and **the return does not**. In two kills the slow writes began on the restarted replica, with its cold caches. In the other misses they were
single attempts on several replicas at once, in the seconds in which the returning one writes its backlog to the shared disk. The run with 418 ms also lost two cores.
The first second of most runs, with cold caches everywhere, still had hundreds of slow requests on this machine.
