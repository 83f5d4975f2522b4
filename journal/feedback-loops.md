# Feedback loops between clients and replicas

## Problem

Twelve machines with more data than RAM refused 3% to 5% of the searches at the peak, and 44% on slow hosts. Delaying hedges to 1 s alone cut 4.7% to 0.3%, so the clients sustained the overload:

1. A stall of 20 ms made a client avoid its replica. All of that replica's assistants then met cold caches on the others, which stalled in turn.
2. Each waiting or abandoned request cost a connection. Its handshake took 1.5 ms on an event loop, because rcgen and rustls defaulted to P-384.

A delay of 1 s is no answer, since a paused replica must cost at most 50 ms.

All figures below are from one shared 32-core machine with the data in RAM. So they show the clients' behavior and the CPU cost, but not the effect on the disk.
**The disk admission and the warm-up have unit tests only; their gains were not measured apart.**

## Hedging without moving

A hedge copies one request. Assistants move only after a failure, or after 350 ms without any answer. An abandoned attempt runs to its end, and its answer ends the avoidance.

`stalls.rs` sends 1,500 searches to a mock that stalls for 20 to 200 ms, 40% of the time. With the client of 0.2.0, 680 to 682 reached the cold replica and 143 to 144 connections were opened, in three runs.
The test allows 250 and 15.

- **The budget grows with the client's rate.** A fixed burst of 500 covers 350 ms only up to 1,400 requests a second for one replica. A client now also saves what it earns in ten seconds.
- **Each reason has its own budget.** With one, sessions that wait for a token during a partition would spend the hedges that a paused replica needs.
- **Avoidance starts 20 ms after the silence is noticed.** Otherwise a client that was stalled itself would find every replica silent before it had read its sockets.
- **A late receipt does not end an avoidance for writes.** Otherwise they would stay on a replica with a slow disk.
- **A write with an opaque key is hedged after 1 s.** Its abandoned attempt is no longer cancelled, and could undo a later write.
- **A failed region's assistants spread over all other regions.** The next region alone would get twice its load, all of it cold. The price is that some go to a farther region.

**A mistake:** the first version judged a late response by its status. `behind_token` has status 503, so it made the client avoid a healthy replica.

| Worst second's search / write p99, ms; four replicas at 10,000 a second, one run each | Pause | Kill |
|---|---|---|
| 0.2.0 | 3 / 13 | 3 / 12 |
| Now | 23 / 29 | 6 / 14 |

That is the cost: the requests of a pause's first 350 ms each wait for their hedge.

## HTTP/2

Two replicas with TLS on tmpfs, without LTO, for 5 s. The runs alternate, and differ only in `is_http2_enabled`.

| | Replicas' cores | Generator's cores | Search p99, ms |
|---|---|---|---|
| 14,000 a second, HTTP/1.1 | 3.07, 3.18, 2.78 | 2.10, 2.14, 1.93 | 8.3, 78, 4.0 |
| 14,000 a second, HTTP/2 | 3.26, 3.40, 3.18 | 2.16, 2.26, 2.10 | 3.6, 3.6, 3.6 |
| 40,000 a second, HTTP/1.1 | 10.99 | 5.21 | 647, and 150 refusals |
| 40,000 a second, HTTP/2 | 8.01 | 4.68 | 12 |

HTTP/2 costs the replicas 6% to 14% and the client 3% to 9% at the lower rate. It is the default because of the other two rows.

- A request reserves a stream on a connection that may still be opening. A limit on concurrent handshakes, tried earlier, starved requests.
- A stream runs on its connection's event loop unless 16 are queued there, since another loop would cost two wake-ups. Always spreading them was not timed.
- h2 closes a connection on which over 20 unaccepted streams are reset, which is what cancelling during a stall would do. That is one more reason not to cancel.
- A tenant's share was half as many streams as connections, and the excess was reset. Traefik reported that as 500. There are now four times as many, and the excess gets 429.
  Of 600 concurrent writes through Traefik, 83 to 88 got 500 before, and none does now (three runs each).
  A repeated write is still reset, because a refusal would be wrong if the replica holds its first attempt.

## A region fails

Twelve replicas with 16 dimensions, one Rust client with its defaults, 2,000 sessions and 5,000 requests a second for 12 s. Relays add 80 ms between regions, for peers and the client. One run each.

| The client's region | p99 in the first second, ms | Then | `behind_token` | Over 1 s |
|---|---|---|---|---|
| Killed for 4 s | 269 | 90 | 185 | 39, in 23 sessions |
| Paused for 4 s | 642 | 90 | 5 | 81, in 16 sessions |
| Cut off; 5% of the sessions have an unreachable write | 11 | 10 | 2,301, after a median of 504 ms | 0 |

The percentiles leave out the last two columns, and there was no other error. The slow requests are presumably those of sessions whose last write only the failed region had, which succeeded at its return. That was not traced.

## Disk admission and warm-up

- The number of permits follows the share of rounds that take under 5 ms. A mean would follow stalls and large reads. The wait for the event loop is subtracted, or a busy CPU would look like a slow disk.
- The replica, not the client, sets the pace of its return. Only it knows whether its cache is cold and its disk keeps up, and all clients must agree on which assistants have returned.
- Clients send a warming replica only assistants that prefer it. The first version gave the first replica to return a share of its whole region.

## Overload: what remains

Two replicas with one event loop each, in steps of 6 s. Each row is one run, at a load average of 5 to 24.

| Completed per second, when offered | 24,000 | 48,000 | 96,000 |
|---|---|---|---|
| Only searches | 21,800 | 20,800 | 20,800 |
| 5% writes | 16,800 | 13,200 | 8,700 |
| 5% writes, on the quieter machine | 16,700 | | 14,300, 13,800 |
| 5% writes, 0.2.0 | 15,400 | 12,800 | 10,700 |
| 5% writes, 0.2.0 | 12,000 | 16,300 | 12,800 |

Searches alone keep 95% of the capacity. **With writes, the goal of 90% is missed.** Reads and writes have separate limits on attempts in flight, so nearly all writes got through and displaced the cheaper searches.
One limit for both was not built. A following step at 8,000 had no refusal.

A series of 3 s steps at a load average of 22 was worse: 14,600, 10,400 and 7,200, against 23,900, 21,900 and 15,400 for 0.2.0 right after it.
One further run completed 5,900 of 24,000 and then ended. Its error was not captured.

## Python

A call's attempts now overlap, on daemon threads or as tasks. Four replicas with TLS, 320 searches a second, one replica paused for 3 s, two runs each:

| | Worst second's p99, ms | CPU per sequential search of `Client`, µs |
|---|---|---|
| 0.2.0 | 1,033, 1,007 | 723, 488 |
| Now | 25, 23 | 1,120, 927 |

The CPU cost is large. With a single URL no thread is used, and the overhead over a bare request still rose from about 20% to 35%. Sending on the caller's thread, and handing only a late response to another,
should remove most of the rest. httpcore2 cannot split a request in that way, and replacing it was not tried. The client stays on HTTP/1.1, and bounds its connections by sending only the hedge once 32 attempts are unanswered.
