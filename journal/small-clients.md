# Small clients hedged every expensive request

## Problem

With [1,000 connections to each replica](ten-times-the-rate.md#forwarding-and-many-connections), 4.7% of the calls were hedged, against 0.5% with a few busy clients. The reads per search doubled, and an operation cost 26% more.

The client tells a stalled replica from an expensive request by whether the replica answers other requests meanwhile. A client that sends five requests a second to a replica has no other request in flight, so it took every late answer for a stall.

## Options

| Option | Verdict |
|---|---|
| A smaller burst than 500 hedges | This was the first guess, and it is wrong. The hedges used the 5% that requests earn, so the burst does not bind in a long run. |
| Earn fewer hedges | Rejected by reasoning. A busy client needs its 5% to cover the 350 ms until it avoids a paused replica. |
| A ping on the connection when an answer is late | Not built. It tells the two cases apart best, but needs a message in each protocol, and a proxy answers a ping of HTTP/2 itself. |
| **A stall needs two late attempts.** | Chosen. One late attempt counts as a slow request, which is hedged five times as late and has a budget of 1%. |

A busy client's second attempt follows the first at once, so nothing changes for it. A replica that has never answered still needs only one, since its hedge delay is at least 300 ms.
The price is that a lone request to a paused replica waits about 115 ms instead of 23.

## Results

Both clients ran at the same time, each against six replicas of a debug build, on a machine with a load average of 50 to 120. Each of 90 clients sent 17 operations a second. No operation failed, and no verified answer was wrong.

```sh
python3 -m tools.peak local --memories 30000 --tuning worker_threads=2 memory_budget_mb=256 --threads 1 --steps 200x10,1500x50 --fault pause:r1-1@45+8 -- --clients 30
```

| Three runs | One late attempt | Two |
|---|---|---|
| Hedged calls before the pause, % | 4.0; 5.3; 5.1 | 1.2; 1.1; 0.6 |
| Search p99 before the pause, ms | 81; 96; 149 | 101; 74; 68 |
| Hedged calls around the pause, % | 7.6; 6.0; 5.9 | 3.5; 3.6; 3.0 |
| Search p99 around the pause, ms | 136; 60; 60 | 71; 55; 63 |

The latencies are mostly the machine's noise. The data fit in RAM, so these runs cannot show the reads that the hedges cause. [A comparison on separate machines](release-runs.md#many-small-clients-both-runs-collapsed) failed with both clients. The Python client still takes one late attempt for a stall.
