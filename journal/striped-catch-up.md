# A catch-up across a long link

## Problem

On twelve machines, a heal across 80 ms ran at a flat 60 MB/s, or 63,000 entries a second, while the receivers were 38% idle. That is one TCP connection with Linux's default send buffer of at most 4 MiB.
[Earlier runs](catch-up.md) had reached 533,000 a second only because the test proxy read ahead without a limit. The proxy now carries 4 MiB for each round trip, like TCP.

A slow relay also held back its neighbors, and a receiver could queue over 150 MiB ([heal-memory.md](heal-memory.md)).

## Options for the link

| Design | Why not |
|---|---|
| Set `SO_SNDBUF` | `net.core.wmem_max` caps it, usually lower than automatic tuning does. |
| Pull each origin from a different member | One dominant origin, as in an import, would still have one connection. |
| Several permanent connections for each link | Their keepalives would double an idle replica's messages, and every link would need nine handshakes. |
| **The sender opens eight more while it needs them.** | Chosen, and the only one that was built. |

The sender opens stripes when it has sent over 8 MB/s of large messages to another region in each of two periods of 250 ms ([one was too few](bugs/stripes-opened-on-a-slow-link.md)) and still has a queue. A slower connection is limited by its link, where more connections would only delay the heartbeats. It closes them after 2 s below that rate.
For each large message the bulk connection carries a reference of two bytes, so no sequence numbers or reordering buffer are needed, and the protocol is unchanged. A broken stripe closes the link.

## Windows and relays

- The lagging origins now share one window, instead of each having its own beside the shared one. It shrinks as the queue exceeds 16 MiB, and is 32 MiB for sources in the region.
  By arithmetic, a receiver with 1,317 MiB and four origins that is slower than its link queues about 50 MiB instead of 160.
- A probe cannot expose a relay that is merely slower than its neighbors: it must double the rate within 1 s, over one cold connection. A relay now reports that it has a queue, and a neighbor that has had nothing to apply for over half of 2 s replaces it.
  In the simulator, the neighbors of a relay with slow syncs finish before it has half of the backlog, and equally slow replicas keep their relay. A relay that is less than twice as slow stays. This has not run on real processes.

## Results

Two virtual machines with 32 cores (AMD EPYC) ran builds without LTO, one for each release. The host of 0.4.0 withheld about three cores on average, which inflates its latencies. Its generator got the new proxy.
The two receivers shared one disk, and the four senders used tmpfs.

```sh
recallstore-bench catch-up --round-trip-ms 80 --backlog 1200000 --memories 50000 --rate 10000 --warmup-seconds 1 \
    --threads 8 --verify-one-in 10 --memory-limit-mb 1317 --other-regions-directory /dev/shm --protocol http2
```

| | 0.4.0 | Now |
|---|---|---|
| Seconds until both receivers had all | 13.6; 15.6; 25.8 | 7.3; 6.6; 6.1 |
| Entries a second, on each | 88,000; 77,000; 46,000 | 164,000; 182,000; 196,000 |
| Disk, MB/s written | 497; 432; 305 | 931; 989; 1,067 |
| Disk, MB/s read | 48; 36; 59 | 554; 589; 628 |
| Bytes between regions for each byte of log | 0.99; 0.99; 0.98 | 1.00; 1.00; 1.00 |
| Operations that failed or took over 1 s | 0; 24; 10 of about 200,000 | 0; 0; 0 of about 75,000 |
| Search p99, ms | 44; 25; 44 | 9.4; 8.4; 7.7 |
| Write p99, ms | 228; 244; 162 | 127; 105; 97 |
| Peak uncounted memory, MiB | | 115; 101; 110 |
| Peak memory outside the cache, MiB | | 230; 205; 210 |

No answer was wrong, and the digests were equal. The three changes were not measured apart; only the stripes can raise the rate here.
In one more run, a sender was paused for 3 s just after it had opened stripes. The receivers finished from the other sender, and the digests were equal.

The disk moved 1.5 to 1.7 GB/s in all, where `dd` writes such disks at 1.2 to 3 GB/s. So it is the likely limit, but that was not measured on this machine. Eight stripes allow 420 MB/s on one link, and the links into the region carried 320 to 380 in all.

## What remains

- The receivers read 1.7 times the backlog from their disk, and after the heal on twelve machines the conflict workers took about two cores in all for 6 s. [A later entry](heal-costs.md) has the causes and the changes.
- The cache was far from full, so whether it keeps 80% of its size was not measured. Uncounted memory stayed under a tenth of the limit.
- If a sender's only peer in its region fails during the heal, its writes time out until another region has caught up on its origin, because copies are confirmed in order.
