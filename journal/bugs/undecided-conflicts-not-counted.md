# The metric missed conflicts that were decided late

- **Found by:** Independent testers, which are models, on real processes.
- **Symptom:** `recallstore_conflicts_total` stayed below the number of listed conflicts after a restart, and after partitions alone, with 489 of 503.
- **Cause:** A conflict is undecided while an entry is missing that a writer had seen. Such memories waited only in RAM. If a further write of one arrived with the missing entry, its count subtracted the earlier conflict, which had never been counted.
- **Fix:** A memory has one waiting record, which later writes join, so it is counted once from its first uncounted entry. It also waits while it has entries that are not examined yet. The records are saved in `log/conflicts`.
- **Second fix:** A later update can make one of two earlier imports a loser, and only pairs with a new entry were counted. The count now rises by as much as the memory's number of lost writes.
- **Cost:** Two syncs whenever the set changes, and every 2 s while it is not empty.
- **Open:** A restart loses the count of the entries that were applied and not yet examined, which are those of the last 250 ms, or of a whole catch-up. Examining them after the start would scan all rows, because the start knows no peer's position. Beyond 1,024 waiting memories, undecided conflicts are not counted. A counter cannot fall, so it keeps a report that a later entry withdraws.
- **Test:** `tools/regressions/conflicts/test_conflict_counter.py`, and `an_import_that_loses_through_a_later_update_is_counted` in the simulator's `conflict_reports.rs`.
