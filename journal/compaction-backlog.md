# Bounding the log's garbage, and background work that yields

## Problem

[The large runs](ten-times-the-rate.md) showed two opposite faults. A replica that lost half of its CPU let its log grow to 16.5 GB, against 9 GB on the others, and refused no write.
After a heal, merges, compaction and the conflict worker all ran at full speed, and up to 7% of the operations failed.

The first guess was a low priority of the compaction thread, but it has the same as all others. The samples of those runs and the code showed three causes:

- No signal led from the log's garbage to the writers. The index backlog counts only memtables and runs.
- A pass rewrote at twice the log's growth at most, however far behind it was, and freed nothing during its scan of the rows. That scan took 20 to 40 s of one core.
- No pass started during a replay unless the disk was full, so a replica that stayed behind its peers never compacted.

## What to measure

| Measure | Why not |
|---|---|
| The garbage that the last scan found | One erase can make most of the log dead. Writes would stop until it is rewritten, although the disk does not grow. It is also known only once for each pass, so a slower compactor would overshoot further. |
| The log's growth since the last pass | A load, a replay and garbage within the history retention would stop writes. |
| The bytes that have aged since the last scan | Refusing writes lowers that only one retention later, so writes would stop for hours under the defaults. |
| **The lesser of the growth and the aged bytes, less what was freed, and at most what a scan finds** | Chosen, and the only one that was built. |

This *debt* is the disk growth that compaction could have prevented. Its part beyond the garbage budget (30%) is divided by a limit, which is the rest of the log or the remaining free space, and at least the memory budget (64 MiB to 1 GiB).
The result joins the [index backlog](index-backlog.md), and so inherits its rules for regions and faulty machines. Heartbeats carry a second number without it, so that removals pass.

| Backlog | Effect |
|---|---|
| 0 to 0.5 | A step during which requests were late is followed by a pause of eight times that duration, and at most 2 s. That pause and the one between rewrites shrink to zero at 0.5. |
| 0.5 | Compaction runs without a pause, also during a replay. |
| 0.55, 0.7, 1 | Replays pause, new content is delayed, and then refused. |
| 1.25 | The entries of peers wait. |

The same pauses apply to the conflict worker, whose backlog is always zero, and to the index merges that a replay has deferred. A purge makes none, because it has a deadline.
The backlog limits no write while compaction cannot work, and a failure or a full disk cancels the debt.

- **A low thread priority was rejected.** An unprivileged process cannot raise it again, and those threads hold the central lock at times.
- **The first version let the backlog jump.** Entries age in steps, and a simulated replica went past 1.25 at once, so a write that its peer had accepted timed out. Above 0.5, only appended bytes now raise it.

## A starved compactor on real processes

```sh
python3 -m tools.peak steady-state --memories 100000 --memory-limit-mb 0 --steps 9000x260 \
    --tuning history_retention_seconds=5 memory_budget_mb=200 worker_threads=2 -- --write-share 0.9
```

From second 30 to 210, the compaction thread had nice 19 and shared one core with a busy loop, so it got 1% of that core. Both builds ran once, at the same time, without LTO and on tmpfs.
The machine's load average was 100, and neither reached the offered rate. The new build was the first version. No verified answer was wrong.

| GB of log at second | 34 | 64 | 94 | 124 | 169 | 199 | 214 |
|---|---|---|---|---|---|---|---|
| Before | 0.34 | 0.56 | 0.83 | 1.08 | 1.41 | 1.40 | 1.23 |
| Now | 0.36 | 0.57 | 0.66 | 0.68 | 0.69 | 0.69 | 0.55 |
| Its backlog | 0.21 | 0.65 | 1.01 | 1.00 | 1.05 | 1.05 | 0.09 |

The old log stopped growing only because the overloaded generator had nearly stopped. The new replica refused content on both members from second 78, and took it again within seconds of getting its CPU back.

In the simulator, the scenarios of `garbage_backlog.rs` count the log's bytes. The seeds keep the default limit, which their logs never reach. With a minimum of 1 KiB instead, 600 seeds passed, but they had a full backlog in only 120 measurements.
In [six runs of churn](churn-memory.md) whose compactor was not starved, the backlog stayed below 0.4. They purge every 11 s, so they say little about normal passes.

## The pauses after a heal

```sh
recallstore-bench catch-up --regions 2 --memories 50000 --backlog 500000 --round-trip-ms 20 --rate 6000 \
    --tuning memory_budget_mb=128 --tuning worker_threads=2 --tuning history_retention_seconds=10
```

Each receiver was pinned to one core. One build, with a temporary switch, ran with and without the pauses at the same time. It measured 50 s from the heal, and one more second about 6 s later. The load average was 60 to 110.

| Failed or over 1 s, with / without the pauses | In the 50 s | In the later second | The catch-up, s |
|---|---|---|---|
| 9,000 operations a second | 19% / 21% | 7% / 50% | 10 / 13 |
| 6,000 | 16% / 36% | 8% / 29% | 33 / 32 |
| 6,000 | 2.8% / 4.0% | 0 / 0.3% | 33 / 32 |
| 4,000 | 0.9% / 0.0005% | 0 / 0 | 24 / 29 |

**This does not show that the fault is fixed.** The pauses were better in three pairs and worse in one, and the pairs differ far more than their two runs. The window also includes the catch-up, which the pauses do not change.
The three workers were not measured apart. A merge or rewrite that has begun never pauses, so the first steps after a heal still run together.
