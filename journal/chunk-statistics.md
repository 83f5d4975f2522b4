# Reads that visited every memory of a large assistant

## The newest memories

A list in the order `newest` put every live slot into a heap. Each chunk now computes its latest date on first use, and the list opens a chunk only when that date and the chunk's first id can precede the next result.
A sorted column of dates for each chunk was the alternative. It would also help deep pages, which still open every chunk with memories on [both sides of the cursor](cliffs-at-release.md#what-was-changed), but costs 18 B for each memory.

## A delete by filter

Its plan needs each origin's last entry among the winners, and took it from a pass over all records, together with counts that only an erase uses.
A chunk now remembers each origin's last entry and its slot. If those slots still win, they are the exact answer, and otherwise that one chunk is visited.
One running maximum for the whole view would have been simpler, but it includes superseded entries, so a delete would have waited for writes that it does not rely on.

## Several named assistants

While a search scanned its first assistant, another reader could advance the second one's cached view beyond the search's snapshot. The search then built that view privately from the runs.
Repeating the search was the first idea, but it repeats the scan during which the view went stale. Taking all views first would load assistants that a list never reaches, and pin up to 100 views.
A read now takes first only the views that are cached and larger than 2 MiB, and repeats if one of them is stale, which costs nothing at that point.

## Measurements

With LTO and 230,000 memories, old and new at the same time, on a machine with a load average of 150 to 200. There were two runs.

| Case | 0.4.0 | Now |
|---|---|---|
| CPU of a list of the newest 10, ms | 26.3, 26.7 | 0.38, 0.41 |
| CPU of a delete by filter without a match, ms | 7.9, 7.7 | 1.1, 1.4 |
| The slowest search of two assistants beside six writers, ms | 362, 324 | 59, 98 |
| Those searches per second, with four clients | 488, 484 | 535, 355 |

The build of the second figures still scanned coarse codes that excluded nothing (`coarse-codes.md`), which probably explains its lower rate.
In the counted test, with 100 searches, 0.4.0 read the second assistant's index 50 times, and this design reads it fewer than 5 times.
