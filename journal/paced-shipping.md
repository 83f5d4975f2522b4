# Backlogs yield to their source's clients

## Problem

During [a growth](growth-under-load.md), 2.5% of the operations failed, and 0.2% after [a paused replica](two-shards-on-twelve-machines.md#the-second-run) had resumed.
A source read its log as fast as the receiver's credit allowed. The mean read of its disk rose from 1.3 ms to as much as 12 ms, and its request threads waited two cores' worth for a CPU.

## Options

| Design | Why not |
|---|---|
| A configured rate | No value suits both a busy source and the replay, which needs an idle one's whole speed. |
| A low CPU and I/O priority for the ship threads | They hold the replica's central lock at times, encryption runs on other threads, and most NVMe disks have no I/O scheduler. |
| Stop while any request is late | One stall of a virtual machine would stop it, and a catch-up that is slower than the writes never ends. |
| **Halve the rate while requests queue, and raise it otherwise.** | Chosen, and the only one that was built. |

A request is late if it waits over 10 ms for its event loop, a disk permit or the device. The meter counts the slots of 10 ms that had one, so a single stall counts once.
If over a quarter of 100 ms was congested, the limit becomes half of the measured rate. Otherwise it rises by a tenth, and after 1 s without congestion by half, until it no longer binds.

- A stream within 32 MiB of the log's end is not paced, because writes may wait for its copy.
- A paced stream still sends twice what its origin adds. So a catch-up takes at most about as long as the outage, and a refill always ends.
- **That floor was not enough.** A tester showed that it is zero once the writes have stopped, so searches alone held 381 MB to 15 MB/s, against the 60 s of guarantee R3.
  A stream now also sends its remainder evenly until a deadline: 40 s after its start, or 20 minutes if its receiver has an empty disk and thus no clients. So a heal too large for that time is not paced at all.
- **Pacing can also prolong its own cause.** On sixty machines, a killed region needed 54 to 61 s to catch up, with receivers that were 56% idle. Its clients overloaded the sources meanwhile, and 12% of the operations failed.
  That build had no deadline. A receiver that is not ready now gets one of 10 s, which leaves only a short backlog paced. This has not run on separate machines.
- It also reads every 100 ms, so that its receiver detects no stall.

## Results

One source had 190 MiB and a cgroup limit on its disk reads. Its neighbor was wiped, so it also took over that one's assistants with a cold cache. The builds had no LTO, and the machine a load average near 120.

```sh
recallstore-bench restart --lose disk --regions 2 --memories 300000 --load-batch-size 20 --rate 3000 --constant-live-count \
    --memory-limit-mb 190 --other-regions-directory /dev/shm --tuning worker_threads=2
```

| The source reads at most 60 MB/s | Failed or over 1 s | Refill, s |
|---|---|---:|
| Not paced; two runs | 5,101 and 5,391, or 11% | 14; 15 |
| Paced, with a full message every 100 ms | 1,915, or 1.6% | 38 |
| Paced, with 32 KiB every 100 ms (chosen) | 479, or 0.3% | 54 |

**The first version's reads against stalls were a floor of 20 MB/s,** which was all that this disk had to spare. With 120 MB/s, neither build failed an operation. The search / write p99 was 276 / 375 ms without pacing and 181 / 128 with it, and the refill took 9 and 21 s.
The cgroup grants its bytes every 100 ms, so one burst blocks all reads for the rest of that time, which a real disk does not.

A source with spare capacity is not slowed: a heal of 600,000 entries across 80 ms ran at 119,000 a second without pacing, and at 123,000 with it.

## The start of a heal

On twelve machines, the links were up 1 to 2 s after the heal, and the next second carried only 17,000 entries. The kernel repeats a lost SYN after 1 s, so a connector now starts another attempt every 250 ms.
By arithmetic that saves 0.35 s on average; the test proxy drops no SYN, so it was not measured. The handshake's three round trips, the stripes' measurement and their own handshakes remain, about 0.9 s across 80 ms.

## One slow replica

One of two receivers of 500,000 entries could write only 25 MB/s, and took 56 s. Its neighbor took 6.0 and 6.4 s, with either one as the slow replica, against 4.3 s without a slow one and 19 s with release 0.4.0. That is one run each, with 1,317 MiB.
The difference is the 2 s in which the neighbor [measures its relay](striped-catch-up.md#windows-and-relays).

## The windows of a small budget

With `memory_budget_mb = 256`, a tester's heals had opened no stripes. **The budget was only half of the cause.** A stream got the large shared window only while its replica lacked over 100,000 entries, and otherwise 4 MiB, which fit in one socket's buffer.
So a heal of fewer and larger entries ran at 50 MB/s for each origin, as did the end of every heal. Now each stream that lacks over 20,000 entries shares the large window, and an entry counts once for each 2 KiB.

```sh
recallstore-bench catch-up --round-trip-ms 80 --regions 2 --memory-limit-mb 608 --other-regions-directory /dev/shm \
    --backlog 500000 --link-mb-per-second 150    # or --backlog 80000 --dimension 1536
```

| A budget of 256 MiB; one run each, without LTO | 0.4.0 | Before | Now |
|---|---:|---:|---:|
| 80,000 entries of 6.5 KB on an unlimited link, s | 8.0 | 8.2 | 3.6 |
| 500,000 entries on a link of 150 MB/s, s | 12.7 | 8.9 | 7.9 |
| The share of that link, from the heal to the last entry | 51% | 72% | 81% |

No operation failed, and no answer was wrong. A heal of 3 million entries of 1.1 KB with a budget of 610 MiB ran at 109,000 a second on both receivers, which shared one disk with other work. Its disk's limit was not measured.
