# Catch-up over a slow, shared link

## Problem

A source was replaced when no whole message of its origin arrived for 400 ms. One batch of 1.7 MB needs 1.4 s at 10 Mbit/s. Each replacement requested a full window again, while the old window was still being sent,
which made the next message later still. The relay's followers timed out too, and pulled across the link themselves. The simulator had no bandwidth, so it saw none of this.

## Changes

1. **Bytes are progress.** The transport reports partial messages. Streams share a connection, so the sender's heartbeat lists those with frames in flight, and only they count its bytes.
2. **A relay's reception is progress for its followers.** It lists the origins that it is fetching, and a fetching member stays the relay.
3. **No needless switch.** A source that has more stays when the origin connects. A region without a ready replica also elects a relay.
4. **Another region is asked again only after 3 s,** unless the relay has gone silent.
5. **The window exceeds the last large frame by half,** so the next frame crosses during the commit. Verifying a frame is not waiting.

Considered and not built: splitting frames into chunks, and removing a closed stream's messages from the send queue. Both make a replacement cheaper but not free, since socket buffers hold megabytes.

## Measurements

Real processes behind a proxy in which all connections between regions share one rate in both directions. It forwards 64 KiB at a time, and heartbeats wait in its queue. Ratios are to the growth of the receiving regions' logs.
Each figure is one run on 2 cores at a load average of 4 to 8. The release was built with `opt-level` 1, and the new code with 0.

| Case | Release: bytes, time | Changes 1 to 3, and 4 for over 16 entries | All changes |
|---|---|---|---|
| 10 Mbit/s, 13.6 MB in batches of 1,000, one origin restarted | 2.08, 2.08 | 1.01, 1.04 | 1.01, 1.11 |
| 10 Mbit/s, one frame of 29 MB | nothing applied after 56 MB and 45 s | 1.01, 1.06 | 1.01, 1.09 |
| 100 Mbit/s, four frames of 29 MB | | 1.50, 1.94 | 1.00, 1.12 |
| 10 Mbit/s, three regions, six frames of 15 entries and 1 MB | | 25.1 MB, 132 replacements | 8.7 MB, none |
| 10 Mbit/s, 4,000 entries, and writes at half the rate for 20 s | lag from 4,050 to 4,550 | lag from 4,000 to 0 | lag from 4,150 to 0 |
| 32 Mbit/s, 82 MB in batches of 1,000 | | | 1.00, 1.07 |

**A wrong guess.** The first version kept the 400 ms for a backlog of up to 16 entries, as cheap to repeat. Such entries can be a megabyte, and eight busy connections already queue for 420 ms.
The shortcut is gone. Its price: if the link from an origin to its relay fails silently, the region waits for the 2 s peer timeout instead of 400 ms.

**A regression.** In 5 of 12,000 seeds, a write on a region's only replica then timed out. In the other region, the relay had replaced its source by a peer, which had returned to pulling from the relay,
and each waited 3 s for the other. A replacement that holds nothing more has no frames in flight, so it gets only the 400 ms. The five seeds then passed. An attempt to script that cycle did not reach it.

With the old rule planted, the simulator sends 11 times the backlog. Links faster than 100 Mbit/s, and real TCP loss, were not measured.

## Name resolution

One 2 s timeout covered the lookup and all addresses. With a preloaded `getaddrinfo` that answers after 5 s:

| | Release | With cached addresses |
|---|---|---|
| First write after a peer's pause | none in 12 s | 0.1 s |
| First write after a restart | none in 12 s | 5.2 s |
| Lookups a second for a stopped peer | 19 | 1 |

## A slow relay

A replica waited for its relay while that one received anything, so limiting only the relay's links left its peer without 70% of the entries. From the peer, that looks like a slow link between the regions.
A limit on the lag would send every slow backlog several times. A handover must first drain the relay's window, which takes 16 s for 8 MiB at 500 KB/s. Both were rejected on paper.

Instead, a replica that stays 2 s behind, and would need over 40 s to catch up, probes another source for 1 s. The probe's window is half a second of the relay's rate, which bounds the waste.
At twice the relay's rate, the relay is excluded for five minutes. In the simulator, the peers of a slow relay end without lag, and on a shared link both probes fail, as they should.
