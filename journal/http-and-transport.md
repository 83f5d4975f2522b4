# HTTP server and peer transport

The budgets: 35 µs of server CPU for a whole search, of which a loopback request alone costs about 11, and over 1 GB/s on a peer link
during catch-up. Only the link throughput below is measured. The other choices are reasoned, and their alternatives were not built here; `main-job-cost.md` measures the threads.

## Threads

- **A request stays on its thread.** It calls the replica with `NonBlocking`, and repeats the call on a bounded blocking pool only after
  `WouldBlock`. Handing off every request would cost two context switches. JSON above 128 KiB is parsed or rendered on that pool too.
  Wide scans and audits have small pools of their own.
- **hyper without a framework.** One `match` on path segments covers the routes, with no boxed service or extractor for each request.
- **Peers have their own runtime, and the tick its own thread.** On the request runtime, a queue of searches would delay heartbeats,
  and overload would turn into `no_peer` or look like a process pause. The price is a thread wake-up for a send; measure it when tuning writes.
- **Messages of 128 KiB or more are verified on a blocking thread** while the next is decrypted. In sequence, 0.5 ms of decryption and
  about 1 ms of verification for each MiB would cap a link near 0.7 GB/s.
- **A wake-up is a counter under a `parking_lot` mutex**, capped at the thread count. A flag would merge two wake-ups into one, and leave a
  short merge waiting behind a long one.

## Link throughput

One TLS connection on loopback, 1,000 messages of 1 MiB, without the replica. Dev profile, 2 cores of an AMD EPYC with a load average near 4,
five alternating runs: `cargo test -p recallstore-server --lib -- --ignored --nocapture`. Median, then range.

| Read buffer | TLS write buffer | Wall GB/s | Sender GB per CPU-second | Receiver GB per CPU-second |
|---|---|---|---|---|
| none | 64 KiB | 0.78 (0.73-1.71) | 2.35 (1.68-2.43) | 1.14 (1.07-2.11) |
| 128 KiB | 64 KiB | 0.83 (0.80-2.08) | 2.16 (1.91-2.31) | 1.49 (1.34-2.40) |
| 128 KiB (chosen) | 256 KiB | 1.49 (0.83-1.94) | 1.92 (1.34-2.49) | 2.26 (1.98-2.39) |

rustls reads as little as 4 KiB in a system call, so a buffer below it helps the receiver despite the extra copy. The receiver is the busier side
of a catch-up, which decided the choice. The ranges overlap, and an earlier series at a load average of 6 gave only 0.44-0.76 GB/s of wall time
for the chosen row. Repeat this on an idle machine before relying on the differences.

## Links

- A link is two connections, paired by a random id in the handshake. A refused dialer still gets a reply, so both sides log the mismatch.
- The replica takes a new link's first heartbeat as current. A round trip proves that only until the last handshake message arrives: a pause just then
  leaves old heartbeats in the socket, and tokio's `timeout` polls the future before the deadline, so it does not notice. A limit on the round-trip time
  would exclude slow links. Instead the link is dropped if the tick thread saw a gap since the handshake began.

## HTTP

- **Unread bodies are drained in the background**, for up to 30 s. Closing the socket would reset it, and a client that writes before it reads would lose the 413.
- **Nothing is ignored on a write.** `DELETE A` with a `filter` in its body, or a delete with `If-Match`, is refused, since ignoring either destroys data.
- **`PATCH` with `If-Match: *` gets 428.** Entries hold whole records, so on a lagging replica it would restore old values of the other fields.
  A batch update without `if_match` has that hazard too.
- **Recovery precedes listening.** The first version bound its ports first, so clients would have waited through a recovery instead of failing over.
- **No idle timeout at first** (`api-keys.md` adds one). Closing an idle connection races with the next write, whose outcome is then `unknown`. A cap of half the file descriptors
  protects the storage, but a hostile client can still occupy every connection.
- **`compaction_bytes_per_second` is a `Disk` wrapper**, so the replica has no code for it, and tests starve compaction through a real option.
  It is off by default because a limit below the write rate ends in refusals.

## What the tests on real processes found

`paused_replica_catches_up_before_it_answers` resumes a replica as soon as its peers report it unreachable. In its second run the replica answered 404
for an acknowledged write. Peers count their 2 s from the last heartbeat, but the replica counted from its last tick, so a pause of 1.9 to 2 s closed
the links without starting a catch-up. The replica's threshold is now two heartbeat intervals shorter. The test is unchanged.
