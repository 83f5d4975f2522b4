# Comparing replicas while writes continue

## Problem

`POST /v1/audit` returns one digest, which is comparable only at equal watermarks. Under load two replicas practically never have equal
watermarks, so `recallstore audit` compared nothing and still succeeded. It also reads at full speed, and cannot say which assistant differs.

## Options

| Option | Result |
|---|---|
| Compare each assistant at each replica's own snapshot | Run by disabling the cut in the final code. In three runs with conflicting writes and 20 ms between regions, it falsely named 3 of 7, 3 of 8 and 5 of 8 assistants. |
| The same, and recheck those that differ | Not built. An assistant that is written more often than the replication delay never compares equal, so the busiest ones get a false alarm or no check. |
| Hold all replicas at one watermark | Not built. Foreign entries would wait for the slowest member, and so would their acknowledgements. |
| One snapshot on each replica, and one common cut | Not built. It allows sequential reads, but a terabyte at 16 MiB/s keeps the snapshot for 17 hours, and with it every file that a merge or compaction has replaced. |
| **A new cut for each slice of the assistants** | Chosen. A snapshot lives for about a second, and a failure repeats one slice. It costs one random read for each memory. |

## The cut

A memory's state is a function of the set of applied entries (C1). The coordinator sends its watermark as the *cut*. A member waits until it
holds the cut, and takes for each memory the greatest version within it. Rows are sorted by assistant hash, memory and descending version, so this
is one range scan. Erases are selected by the cut too.

Compaction can remove a version that wins at the cut, if a later entry superseded it. A member detects both forms and refuses, and the coordinator
repeats the slice with a new cut.

The simulator test `digests` compares digests at earlier watermarks with the plain audits of those moments, through partitions, erases and
compactions without any retention. 2,951 were equal, 835 were refused, and none differed. Each part was then removed in turn:

| Removed | Failure of that test |
|---|---|
| The cut | A memory that did not exist at the cut |
| The cut for erases alone | 0 memories instead of 3 |
| The refusal of a bare winner | The right count with a wrong hash |
| The check that the cut has what superseded removed entries | An unexpected error, because the scan reads an entry that is gone |

## Slices

Slices are ranges of the assistant hash. The first plan was that each member stops after a byte budget, but members that differ then stop at different keys,
and have to negotiate. Instead the coordinator scales the width toward one second of reading, and members throttle inside the slice.
An assistant is never split, so its index view is built once. One of a million memories keeps its snapshot for two minutes (computed).

A coordinator in the command would be simpler, but an audit of 17 hours would depend on a terminal, and no alert could see its result.

## Measurements

Debug builds on a busy 2-core machine, with the data in the page cache. Nothing was measured on a cold disk, nor the effect on request latency.

| Run | Result |
|---|---|
| 100,000 memories in 500 assistants (168 MB of log, and its index), 2 replicas, 16 MiB/s | 13.2 s |
| The same without a limit, twice | 3.3 s and 3.2 s, with 1.2 s and 1.1 s of CPU on a member |
| 50 s of the black-box workload on 4 replicas, without retention, through partitions, erasures, a lost index and a wiped disk | 30 audits, all passed |
| One entry altered on one replica, with a corrected checksum | Named during writes, as a different digest and as an index mismatch. After a rebuild that replica passes its own audit, and the cluster audit still names the assistant. |

## Assistants without rows

The scan starts from the rows, so the names of the index are checked for rows separately, for 1/256 of the hashes at a time. In release 0.4.0 that check listed all names in sorted pages,
and scanned all memtable rows once for each assistant, under the lock that commits need.

A slice now skips the assistants that its own scan has seen, and hashes the names without sorting or copying them. Only the part of the last partition beyond the slice needs more: one pass over the memtables,
and a seek in the runs for each remaining name, which the rate limit counts. Dropping the partitions would need no seek, but every slice would then pass over all names.

With 30,000 assistants and 130,000 unflushed memories, the coordinator took 12.3 to 16.9 s of CPU in 0.4.0, and takes 1.4 to 1.8 s. Its local audit takes 0.6 to 1.0 s (three concurrent runs on a busy machine).
