# Bounding the memory of a compaction pass

## Problem

With 4 million memories, 1,317 MiB and 25,000 writes a second, the kernel killed a replica after ten minutes, during a pass
([twelve-machines.md](twelve-machines.md)). A pass listed every dead row of the log at 72 B each, also those whose entries were already
removed, and filtered them only afterwards. So each pass needed more memory than the last. All replicas also started their passes together.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| One scan of the rows for each range of segments | Rows are ordered by key, so every range reads all rows. |
| One scan to measure, and one to list the selected segments | Always two scans |
| **One scan that measures all segments, and evicts the lists with the least garbage** | A further scan only if a selected list was evicted |

## Design

- Lists are serialized, at about 21 B per entry (computed). Together they get 1/32 of the memory budget. One job's list may exceed that.
- A step of the scan reads about a million rows at most, and holds no snapshot afterwards. A memory's history is compared in windows of 1,024 rows.
- A normal pass frees space twice as fast as the log grows, and pauses between rewrites. Each replica scales its thresholds by a random 0.75 to 1.
- The tail is sealed once it is a retention old, whatever its size. The earlier threshold counted its bytes, but a few deletes can make any amount
  of flushed data dead. After 40% of 100,000 memories were deleted on an idle cluster, disk use fell to 0.61. That is one run, of a build
  that also had the patch of [deleted-ids.md](deleted-ids.md).
- `Compactor` owns the pass. It takes a snapshot and returns an action, which the replica executes.

In a simulator scenario, a purge of 1,200 dead versions stays within 1.25 KiB under a limit of 1 KiB, and takes over ten scans.
The gains of pacing and jitter in latency were not measured. The memory between passes still grows: see [deleted-ids.md](deleted-ids.md).

## Two later changes, not timed by themselves

- In a steady-state profile, looking up the stored form of dead rows took 4.8% of the replica's CPU, a third of compaction's. Segment maps now keep the position of every 32nd extent, to shorten that search.
- A row run's footer was in memory up to four times while the run was finished. It is now written in parts, and the original is freed first.

Both were in the build of [the twelve-machine runs](twelve-machines.md#the-first-run-of-the-product), where compaction still took 4.3 to 4.6 of about 36 cores. No gain is shown.
