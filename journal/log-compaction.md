# Compacting the log without moving positions

## Problem

Overwrites and deletes must not grow the disk without limit, and deleted content must leave every file. But the log is
also what replicas ship, by gapless sequence, and what rows and index slots point into.

## Positions

| Option | Result |
|---|---|
| Move live entries to the end of the log | Breaks each origin's sequence order, and rewrites a row and an index slot for every moved entry. |
| Punch holes | Frees 4 KiB blocks, but entries have 1.85 KB, so random garbage frees almost nothing. |
| **Rewrite the segment and keep a map from positions to offsets** | Chosen. Rows, index runs and cached views stay valid. It costs 12 bytes of RAM per surviving stretch of entries and per skip. |

## Finding garbage

The first design sampled each segment and then looked up every entry in the rows. At 25,000 overwrites a second that is
about 60,000 random row reads a second, mostly cold under the RAM limit: too slow for one thread. Rows are sorted with each
memory's winner first, so one sequential merge of the row runs lists every dead entry with what superseded it. For that, a row
gained its creation timestamp (72 to 80 bytes), and an assistant's erase now sorts before its other rows.

Using the winner as the superseder was a wrong guess: the winner of a constantly overwritten memory is never older than
the retention, so its history would never go. Any greater version that is old enough counts.

## Reads on a replica that received compacted entries

- A **bare** entry that is a memory's winner makes that assistant's reads retryable until the superseder arrives. The index
  knows this from a flag in the slot, so there is no extra state to recover.
- A **skip** names no assistant. Relying on the catch-up rules alone was considered, with a marker file for "has received
  skips". It fails when the source dies and the replica becomes ready through a peer that itself came back from an old disk.
  Each skip therefore carries the superseders' version vector (16 bytes per origin), and a replica answers only when its
  watermark covers all such dependencies. The same vector in the segment's map protects against a log that recovery has cut.

A skip covers whole frames or a part of one frame, so batches stay atomic. Removing only whole frames would have been
simpler, but with batches of 100 and random overwrites, about five dead headers would remain per live entry.

## Repair

Overwriting a damaged entry in place stopped working: a peer may hold it in another form, and no peer has this replica's
skips. A repair now rewrites the segment with the compactor's writer, taking a peer's copy for a live entry, and making a new
skip for one that a peer says it has removed.

## Erased content came back

The black-box check wiped a replica after every replica had confirmed an erasure, and found the deleted text in its new log. Peers
had served it from the in-memory cache of recent frames, which a rewrite did not touch. A rewrite now empties that cache.
