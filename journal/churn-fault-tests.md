# Fault tests of tombstone blocks, row sections and the repair worker

## Question

[Cold views skip tombstones](tombstone-blocks.md), [row runs have sections](row-run-sections.md), and repairs run beside compaction. Can a removed memory return, or a repair fail to end?

## Method

Two regions of two real processes, with memtables of 32 KiB to 2 MiB, segments of 64 KiB to 1 MiB, a history retention of 1 or 3 s and a budget of 4 to 64 MiB. Only the slow link used the default sizes.
An independent model held each assistant's live memories, and lists, counts, vector searches and keyword searches had to equal it, cold and warm. Some runs added filters, prefix searches and the list of assistants.
Each run ended with a restart, both kinds of audit, `compact --wait`, and a search of all files for dead texts.

| Scenario | Runs | Operations | Flipped bits |
|---|---|---|---|
| One side of a partition deletes or erases, and compacts. The other sends updates, older puts, imports and repeated adds of those ids. Then a kill, or a wipe of the disk, the rows or the index. | 4 | 412,000 | 0 |
| The same, with corrupt row pages before cold searches, or corrupt segments during a purge | 5 | 449,000 | 731 |
| Continuous writes, purges and corruption of one or two replicas, six runs also with kills and partitions | 11 | 1,165,000 | 3,621 |
| Late updates of 9,000 live memories beside 18,000 tombstones, with a budget of 4 or 8 MiB | 2 | 96,000 | 0 |
| Release 0.4.0 writes and compacts, and this release continues, twice with corruption | 3 | 273,000 | 208 |
| A backlog of 24 to 62 MB crosses a link of 3 or 8 MB/s, once per run with a paused receiver | 2 | 1,940 | 0 |

## Results

No bug was found. All 49,092 compared answers were right, all audits passed, and no file kept a dead text. The replicas repaired 2,820 segments and 581 row runs, and finished 1,818 purges.
A replica restarted itself six times for a corrupt entry, only in runs that corrupted its rows too, which is documented. After the upgrade, the lists and the audit's digest were unchanged.
The heals took 4.3, 3.4, 18.2 and 22.0 s where the link allowed 3.0, 3.0, 17.6 and 20.8, so the bound on the send queue did not stall them.

The model detects a broken skip. A build that never looks up skipped tombstones gave 72 wrong answers before a read timed out. One that looks up only deletes, and no erased records, gave 104 and 124 in two runs.

A repair and a pass cannot both rewrite one segment. Each needs the one `SegmentClaim`. A repair drops its plan if the segment's rewrite count has changed, and a pass gets no claim once a repair has made its jobs outdated.

Not tested: power loss, full disks, corruption of every copy of a skipped tombstone, several shards, and the expiry of idempotency rows, which takes two hours.

## Review of changed tests

- `a_relay_that_commits_slowly_first_applies_the_origins_that_it_relays` allows two thirds of 400 entries. The slow replica has exactly 200 with the relays' priority, and 380 without it, so the test still fails without that change.
- The readiness scenario that starves `Repair` holds back the same work as before, which has moved to that worker.
- The one that polls every millisecond keeps its condition and its timeout, and still asserts that the other backlog is incomplete.
- The erasure test's wait for a finished index run only adds to its precondition. The memory is the first write, so the first run has it.
