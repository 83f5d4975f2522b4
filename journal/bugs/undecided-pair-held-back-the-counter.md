# One undecided pair kept its memory's other conflicts out of the counter

- **Found by:** The simulator's new comparison of the counter with the list, in 2 of 600 seeds with membership changes.
- **Symptom:** A replica listed 11 lost writes, and `recallstore_conflicts_total` was 2 for the whole history retention.
- **Cause:** A writer had seen an entry of a member that then died. The counter postponed the whole memory until that entry arrived or the wait expired, although the list reported its other pairs at once.
- **Fix:** The counter adds the decided losses at once, and stores their number with the waiting memory.
- **Cost:** `data/log/conflicts` has a new layout. The waiting memories of an earlier release are listed, but not counted.
- **Test:** `a_decided_conflict_is_counted_while_another_of_its_memory_is_undecided` in the simulator's `conflict_reports.rs`.
