# The cleanup after a split

After a [detach](shard-split.md), half of a replica's log, rows and index belongs to the other child. It must go, because the point of a split is to halve the disk and the RAM, and because an erasure in the other child could otherwise never be confirmed.
The replica serves meanwhile, so the work had to be bounded per step, survive restarts, and at most double the p99.

## Why it is not a purge

The first design called it a purge that treats the other child's entries as dead. Reading the purge showed three mismatches.

| A purge | The cleanup |
|---|---|
| Finds dead entries in the rows, and lists them in memory. With half of all entries dead, it would scan the rows again and again. | A row has only a hash of its assistant, but each entry has the name. So the rewrite decides by itself, with no scan and no list. |
| Ends with one merge of the whole index. That needs space for a copy of all of it, and a restart discards the index. | No run's content depends on another's, so each run is rewritten alone, under its own name. Two names at each end of a run's directory say whether it needs that. |
| Leaves the rows to later merges, which never look up a winner in the log, because that costs a cache miss per row. | Removes winners too. One rewrite of each row run looks up every row, and other merges stay as cheap as before. |

So it is a separate state machine that precedes the passes in the compactor's step. It shares only the segment rewriter, the claims and the run merges with them. A pass that is planned when the cleanup rewrites a segment is discarded, because a job with a position that no longer exists would silently skip all its later ones.
Passes and purges therefore wait for the cleanup, unless it is blocked, as by a full disk. At 64 MiB/s, that is 27 minutes for a log of 100 GB.

For the same reasons, a purge of one range of names did not fall out of it, and is not built.

## Where it ends

From the detach on, received entries of the other child are logged as compacted ranges. But spans that were queued before it still commit afterwards, so the end of the log at the detach is not the end of the foreign entries.
The cleanup notes the last queued entry of each origin, and takes the log's end once those are committed. A thread that has filtered a span by the old range notices that under the protocol's lock, and filters it again. The filtered span is smaller, so the stream's credit counts the received bytes and the queue the stored ones.

Only the progress is durable, in the name of an empty file. A log without that file is taken for unclean, so a backup from the middle of a cleanup needs no flag.

## Partial histories

The sweep follows the log's order, which is not the order of versions. So for a while a delete can be gone and its put not, or a header-only entry can lack its superseder. Five readers would have acted on that:

| Reader | Without a guard | Guard |
|---|---|---|
| The audits | Report a row without an entry, and differing digests | Skip the assistant. After the cleanup, any foreign entry or index record is a violation. |
| The search for header-only winners | Declares a loss | Tests the entry's name |
| Conflicts | Reports writes that had seen each other | Tests the name |
| Merging updates | Repeats a refused write forever | Tests the name, and takes `wrong_shard` as done |
| The backup verifier | Counts revived memories, or refuses the backup | Skips entries outside the backup's shard |

**A corrupt entry of the other child** blocked the cleanup forever: the peer has removed it too, no entry supersedes it, and a repair refuses a compacted range without dependencies.
The first idea was that a peer which has finished its cleanup says so. Two members with one corrupt entry each would then wait for each other. Now any peer that stores no own entry of that memory answers with a range that depends on itself, which needs no new message.
With that rule inverted, the test on real processes times out.

## Cost

Four replicas of an optimized build without LTO held 250,000 memories, with `memory_budget_mb = 768`, and served 2,000 operations a second of `recallstore-bench generate` during `shard split s --wait`.
All four cleaned up at once, on one disk. The machine had a load average of 95 to 220 on 32 cores, so an equal cluster without a split ran at the same time as the control.

| One replica | Before | After |
|---|---:|---:|
| Log, MiB | 467 | 237 |
| Rows, MiB | 8 | 5 to 6 |
| Index, MiB | 150 | 80 |
| Resident memory, MiB | 213 to 219 | 169 to 177 |

The whole command took 8.0 to 8.7 s, of which 7.3 s are the limit of 64 MiB/s. The compactor's thread used 0.55 to 0.94 s of CPU, which is 2.2 to 3.8 µs for each memory of the parent, or about a tenth of a core.
The CPU would allow ten times the speed, but the limit is what leaves the disk to requests. No request failed, and no verified answer was wrong.

| p99 in ms during the cleanup, with the control's | Searches | Writes |
|---|---|---|
| Disk | 94 (74), 99 (57), 11.1 (5.6) | 128 (120), 123 (98), 61 (65) |
| tmpfs | 59 (38), 5.2 (7.4), 7.8 (5.5) | 70 (51), 14.0 (13.1), 15.0 (13.0) |

So searches took 0.7 to 2.0 times as long as the control's, and writes 0.9 to 1.4 times. These six runs meet the factor of two without a margin, and it is not yet shown on a quiet machine or with a log larger than the page cache.
An earlier run on the disk, with 300,000 memories, had 111 ms against 32, although its searches were already 1.5 times slower before the split. Four more earlier runs gave 0.6 to 1.8 times, or are unusable, because the machine overloaded both clusters until requests failed.
Three later runs on tmpfs, at load averages of 186 to 264, gave 1.1 and 4.5 times, and in the last one only the splitting cluster refused requests as `overloaded`. So on a machine without spare CPU the factor does not hold, and the cause was not traced.
If it proves too much, the next step is to pace within a segment: each one is now copied at full speed, with the pause after it, as in a normal pass.

## The stall at the detach

These runs showed a write p99 of 205 to 245 ms in the two seconds around the detach, against 11 to 29 ms, whenever the machine was calm enough to see it. The cleanup was not the cause. A dialer slept for 100 ms after its link had closed, and for another 100 ms if the peer had not detached by then.
It now tries every 10 ms for half a second after a split has closed its link. In twelve alternating measurements each, the time without a link fell from 106 to 230 ms (median 114) to 20 to 50 ms (median 40).
