# Requests leave one slow replica, and stay during a general overload

## Problem

One shard of six 8-core machines served 85,000 operations a second. One machine lost 57% of its time to its host, and answered 8,600 of its 14,000 requests a second.
Its neighbor used 2.5 of 8 cores and refused nothing, yet 2,300 calls a second failed as `overloaded`. The slow replica itself had refused only 57 of those.

The client's limit on attempts in flight refused the rest without sending them, as designed. But moving a request to another replica took a budget of 10% of all requests, which [earlier runs](feedback-loops.md) had needed against cold caches.
A share of the requests cannot tell one slow replica from a general overload.

## Design

- **The target decides, and that budget is gone.** A refused request moves to any replica that has refused nothing of its class for 500 ms, within half of its limit. Under a general overload every replica refuses about 5% of what it is sent, so no request moves.
- **A round that has sent nothing costs no budget,** for four rounds and at most 300 ms. A request thus outlasts a short stall of all its replicas. The limits bound the load on the replicas however many requests wait.

## Results

Six local replicas on tmpfs served 9,000 operations a second. One of them got a cgroup quota of CPU time for 25 s. Each cell is one run without LTO, and counts 20 s of that time.

```sh
python3 -m tools.peak local --memories 60000 --tuning worker_threads=2 memory_budget_mb=256 --threads 1 --steps 9000x42 ...
```

| Failed or over 1 s, with a quota of | 0.2 cores | 0.14 cores |
|---|---|---|
| With the budget | 2.8%, of which 3,456 refused | 2.9%, of which 4,304 refused |
| Now | 0.06%, none refused | 0.19%, none refused |

The rest were answered late.

## Past saturation

On twelve machines, throughput fell by a fifth past saturation. Six local replicas with 280 MiB, 400,000 memories on a shared disk and a quota of 0.8 cores each did the same. Each pair of rows ran at once, one run each.

| Succeeded a second (device reads per search), when offered | 15,000 or 16,000 | 20,000 or 22,000 | 30,000 | 45,000 |
|---|---|---|---|---|
| The design above | 16,000 (1.8) | 15,100 (2.9) | 15,300 (2.8) | 12,000 (2.8) |
| Also a limit that starts from the peak | 16,000 (1.6) | 14,700 (3.2) | 17,200 (2.6) | 12,000 (3.1) |
| That again | 15,000 (1.1) | 15,700 (2.8) | 14,300 (2.8) | |
| Also refusals of displaced requests | 15,000 (1.1) | 19,000 (2.1) | 17,200 (1.6) | |

- **The client's limit starts from its recent peak.** It used to start from the attempts in flight at a refusal. After a stall the responses arrive together, so the last refusal set it to 4, from which it needs 20 round trips to grow by a factor of e.
  The table shows no gain, as expected of a replica that never stalls. The cause was found by reading the code, and only a unit test shows it.
- **The guess that every client sees refusals under a general overload was wrong.** A client sends little to another region, so it saw few refusals there, and still moved a tenth of its calls.
  The replica knows better. For 500 ms after any refusal for its CPU or disk, it now refuses each displaced request that needs the disk. That gains a fifth.

At 1.6 times its capacity, the cluster serves 91% of it. Writes have their own limit and fail less than searches, so the mix becomes more expensive. The cache still falls to 81 or 85% of its size, for the [memory of the waiting requests](uncounted-memory.md).

## An outdated timestamp was reported to the caller

Under overload, two writes ended with `invalid_timestamp`. A delayed attempt was refused for its age while its hedge was in doubt, so the key could not be replaced. The hedge's later `overloaded` had the same rank, and the call ended with the first refusal.
Every other failure now outranks that one.

## Faults at load

Six local replicas with 320 MiB served 400,000 memories at 14,000 operations a second, with capacity to spare, and without a delay between regions. This is one run with all changes above.

| From the fault until 60 s after the recovery, or the end | Recovery, s | Failed or over 1 s, without `behind_token` |
|---|---:|---:|
| A replica was killed for 10 s | 1 | 0.0007% |
| One was paused for 15 s | 1 | 0.0009% |
| A region was killed for 25 s | 5 | 0.0013% |

The periods overlap, and hold ten such operations in all. Another 3,896 got `behind_token`, because only the killed region had their sessions' last writes. The caches kept 94% of their size.

## What remains

- Where the survivors of a lost region lack CPU, no routing helps: on sixty machines they failed 12%.
- The conflict worker and compaction both start when a heal ends, and do not yield to clients as shipping does. On six busy machines that failed 3 to 5% for 25 s.
- A client with a low rate takes any late answer for a silent replica. With 1,000 connections to each replica, 4.7% of the calls were hedged, which is nearly all that the budget earns. A smaller burst would therefore not help. [A stall now needs two late attempts.](small-clients.md)
- The Python client has the new failover, but neither the free rounds nor the limit that starts from the peak. The TypeScript client has no such limit.
