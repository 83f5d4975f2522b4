# Requests leave one slow replica, and stay during a general overload

## Problem

One shard of six 8-core machines served 85,000 operations a second. One machine lost 57% of its time to its host, and answered 8,600 of its 14,000 requests a second.
Its neighbor used 2.5 of 8 cores and refused nothing, yet 2,300 calls a second failed as `overloaded`. The slow replica itself had refused only 57 of those.

The client's limit on attempts in flight refused the rest without sending them, as designed. But moving a request to another replica took a budget of 10% of all requests, which [earlier runs](feedback-loops.md) had needed against cold caches.
A share of the requests cannot tell one slow replica from a general overload.

## Design

- **The target decides, and that budget is gone.** A refused request moves to any replica that has refused nothing of its class for 500 ms, within half of its limit. Under a general overload every replica refuses about 5% of what it is sent, so no request moves.
- **A round that has sent nothing costs no budget,** for four rounds and at most 300 ms. A request thus outlasts a short stall of all its replicas. The limits bound the load on the replicas however many requests wait.

