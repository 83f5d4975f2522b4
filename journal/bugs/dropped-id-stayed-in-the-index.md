# A dropped id stayed in the index

- **Found by:** A release check, once in 140 drops, with a retention of 4 s.
- **How it showed:** The log had dropped a delete, but a file of one replica kept its id for 120 s.
- **Cause:** A purge skipped the index if its first run covered the whole log. That run can be older than the drop, when a merge precedes the pass or no checkpoint has extended the log since the previous purge.
- **Fix:** The purge writes that run again if the log drops tombstones and has lost entries since the run was written.
- **What remains:** A delete that a normal pass drops keeps its id in the index until the next purge, within the erasure deadline.
- **Test:** `a_dropped_id_leaves_an_index_run_that_covers_the_whole_log`, which failed without the fix.
