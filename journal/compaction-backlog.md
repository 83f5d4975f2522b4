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
