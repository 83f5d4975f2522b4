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

## An outdated timestamp was reported to the caller

Under overload, two writes ended with `invalid_timestamp`. A delayed attempt was refused for its age while its hedge was in doubt, so the key could not be replaced. The hedge's later `overloaded` had the same rank, and the call ended with the first refusal.
Every other failure now outranks that one.
