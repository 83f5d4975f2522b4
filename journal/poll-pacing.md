# Polling a busy event loop once a millisecond

## Problem

After the [framed protocol](framed-protocol.md), the request threads' profile had no function of the request layer above 0.6%. Six replicas at 20,000 operations a second get one request every 300 µs each.
So nearly every request pays for a wake-up, for its own `epoll_wait`, and for cold CPU caches. The cost model gains a fifth from a tick of 1 ms.
An [earlier attempt](main-job-cost.md) gained nothing, on busy machines, where requests already queue and so arrive in batches.

## The prototype

A loop that had no runnable task slept until a fixed interval after its last wake-up (`POLL_INTERVAL_US` in `experiments/framed-protocol/switches.patch`). The method is that of [framed-protocol.md](framed-protocol.md#results), on a quiet machine and without LTO.

| Interval | Replicas, µs per operation | Generator | Search p50 / p99, ms |
|---|---|---|---|
| None | 196; 219 | 107; 115 | 0.6 / 2.6 |
| 0.3 ms | 206; 198 | 102; 99 | 0.7 / 2.8 |
| 1 ms | 169; 180 | 92; 96 | 1.2 / 3.5 |

A third round is left out, because the host withheld CPUs during it. An interval that holds only one request gains nothing, since the timer's wake-up replaces that of the socket.

## Clients that wait for each response

A fixed interval would limit a sequential client to 1,000 requests a second. The rate alone cannot tell such a client from many independent ones, and neither can the size of a batch, since eight sequential clients fill each interval with eight requests.
What distinguishes them is that pacing lowers their rate. So a loop measures its rate for 40 ms without pacing, and paces if that is at least 1.5 requests per interval. It stops after 1 s to measure again, or as soon as the rate falls by 30%, and then waits for up to 3.2 s.

| One HTTP/1.1 connection to `/healthz`, two runs on a busy machine | Requests a second | p50 / p99 / p99.9, µs |
|---|---|---|
| `poll_interval_us = 0` | 37,700; 32,200 | 24 / 70 / 125; 24 / 96 / 189 |
| Default | 40,400; 36,000 | 21 / 72 / 360; 24 / 77 / 1,071 |

A sequential client that is a small part of a loop's traffic is not detected, and waits up to 1 ms for each request. Each round of disk reads, and each hop of a forwarded request, can wait that long too.
