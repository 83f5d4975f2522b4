# Memory and slow relays during a heal

## Problem

On twelve machines, a heal raised the uncounted memory to 540 MiB of 1,317 and halved the cache. One slow machine also held back its three neighbors, which had 88% of the backlog after 15 s and all of it after 30.

## Changes

- **Counting.** The row memtables, the rows and index records of queued frames, the index directories, the log summaries, the queues of peer connections and the allocator's overhead are now parts of `memory_used_bytes`. jemalloc is built with its statistics for that.
- **Free pages.** Above its target, the process releases the allocator's free pages if they exceed a fiftieth of the limit. Releasing them before every eviction was not tried: a full cache is always at the target, and a purge without delay had cost 23% more CPU ([memory-budget.md](memory-budget.md)).
- **Send queues.** A source read its log as far as the receiver's credit allowed, over 100 MiB for each peer. It now pauses while 4 MiB wait for the socket.
- **Log summaries** grew with every byte ever written. A merge joins their extents by stored bytes, which makes them over five times smaller in the test of a log of tombstones.
- **Relays.** A replica forwards an origin only after committing it, and committed all origins at one rate. In a bulk catch-up it now commits first those that it pulls for its region.
  A lower threshold for probing another source was not built: a machine that is a third slower never fails the probe's factor of two, and each probe sends frames twice.

## Results

`recallstore-bench catch-up` with two regions of four replicas, a round trip of 80 ms, a limit of 1,317 MiB and a backlog of 700,000 entries, on one machine with 32 cores. The four receivers shared one disk.
The table has the greatest value of any replica of a region, in MiB, for two alternating runs of each build.

| | 0.4.0 | Now |
|---|---|---|
| Receivers: uncounted | 168, 186 | 102, 116 |
| Receivers: everything but the cache | 231, 253 | 303, 299 |
| Of that, the allocator | Not known | 125, 115 |
| Senders: uncounted | 61, 56 | 15, 13 |
| Senders: everything but the cache | 75, 73 | 80, 92 |
| Seconds | 4.2, 4.5 | 5.5, 5.2 |

- Uncounted memory stayed under a tenth of the limit. In the [steady state](steady-state-cost.md) with 218 MiB it is 5 to 12 MiB instead of 33 to 60, and the allocator has 31 to 44.
- **That is better counting, and not less memory.** The receivers' total rose. The cache was far from full, so nothing released the free pages, and whether a full cache keeps 80% of its size was not measured.
  In the steady state, the cache had 66 to 69 MiB against 70 to 93 in 0.4.0, which is not explained.
- **A wrong guess** was that the send queues explain the 540 MiB. They stayed small here even without the bound, because loopback is faster than the senders' reads. The bound is for real links, where it has not run.
- That build had one thread for all peers, which by itself slows a catch-up by a quarter and has been reverted. Afterwards the heal took 4.5 and 6.5 s with all changes, 3.9 and 9.4 s without the relays' priority, and 5.3 and 10.3 s without the bound.
  The two longest runs waited for their host, so no effect of either change on the time is shown.
- In the simulator, with one of four replicas committing slowly, its neighbors finish when it has 200 of 400 entries instead of 390.

## What remains

A receiver's queue holds up to 150 MiB, since each origin has its own window beside the shared one. A source still reads all origins' entries to ship one origin's. A catch-up was not compared with the limits of its link and disk.

Two simulator seeds failed once each, and passed after later commits had changed the timing, which proves nothing:

- In seed 59, two replicas replaced a stalled relay at 10.2 s, became idle, and returned to it only with the next write at 18.9 s instead of after 5 s. That write crossed the regions three times. That build lacked efb1cf7, which keeps a replica active until its replacement source has expired.
- In seed 5301729 (C2), an update did not wait for another attempt of the put that it descended from, which its session had seen. It was [fixed later](bugs/read-of-late-attempt-left-the-token.md).
