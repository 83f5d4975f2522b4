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

## Results

These are three rounds of a0abe685 with LTO, by the same method. Every verified answer was right. The latencies are medians of the rounds.

| Replicas, and operations a second | Pacing | Replicas, µs per operation | Generator | Search p50 / p99, ms |
|---|---|---|---|---|
| 6 at 20,000, framed | On | 171; 147; **152** | 86 | 1.05 / 3.1 |
| | Off | 155; **161**; 173 | 96 | 0.43 / 1.8 |
| The same with 1,000 connections for each replica | On | 161; **159**; 159 | 96 | 1.09 / 3.5 |
| 6 at 20,000, HTTP/2 with JSON | On | 165; **172**; 174 | 104 | 1.31 / 3.5 |
| | Off | 182; 192; **188** | 112 | 0.57 / 2.4 |
| 6 at 60,000, framed | On | 149; **134**; 132 | 84 | 1.05 / 5.6 |
| | Off | 144; 147; **146** | 91 | 0.56 / 2.7 |
| 3 at 10,000, framed | On | 128; 138; **133** | 80 | 1.01 / 3.0 |

**Pacing saves 9 to 16 µs, or 5 to 9%, and costs 0.6 ms at the median and 1 to 3 ms at the p99.** It won seven of the nine pairs, and lost both framed pairs of the first round, for an unknown reason.
That is half of the prototype's gain. LTO and the intervals without pacing may explain the rest; neither was measured by itself.
It is on by default, because the search p99 may be 50 ms. It was not measured with TLS or with reads from a disk.

**The targets of 140 and 125 µs are missed by 12 and 8.** The protocol and the pacing together save 36 µs with LTO (188 to 152), where the aim was 60.
Before the pacing, the replica's own work was 48% of the request threads, and system calls were 13 to 15%. The rest has [no part above 10%](framed-protocol.md#the-request-layer-each-change-by-itself).
