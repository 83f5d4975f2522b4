# Disk use under sustained overwrites

## Problem

Disk use must level off at twice the live data, apart from retained history and tombstones. `log-compaction.md` has the design.

## Method

`recallstore-bench disk-use` adds single writes to the main job: 80% updates and 10% deletes of uniformly chosen memories, and
10% adds. Uniform choice is the worst case, since every segment ages alike. Live data is the id, text, metadata and vector,
1.73 KB for each memory. Disk use is every allocated byte of one replica, history and tombstones included. History is
retained for 1 s. Write amplification is the bytes written to the device for each byte of content stored. Each row is one run of 45 s.

| Memories | Writes/s | Machine | After loading | Mean of the second half | Maximum | Write amplification |
|---|---|---|---|---|---|---|
| 20,000 | 2,500 | 2 cores, dev profile | 1.46 | 2.34 | 2.52 | 5.9 |
| 200,000 | 25,000 | 32 cores | 1.46 | 2.40 | 2.95 | 5.0 |

## Result

The data was overwritten about five times, and after 4 s the samples lay between 2.15 and 2.95. History and tombstones account for
about 0.2 (computed), so the mean misses the target by about 10%, and the peaks by more.

In the second half of the smaller run, the log was 1.6 times the live data, the index 0.4 to 0.7, and the rows 0.26 to 0.37.
The rows were still growing, by about 105 B for each write: the 80 B row of an idempotency key stays for two hours, whatever
the history retention is.

Headers, rows and the index make the ratio 1.46 before there is any garbage. A segment is rewritten when a third of it is dead,
the oldest index run is merged after 40% of growth, and a merge keeps its inputs until its output is complete. Lower thresholds would
trade write amplification for space. None was tried.
