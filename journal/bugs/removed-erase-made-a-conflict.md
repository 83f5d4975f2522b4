# The removal of an erase made a conflict of a write that it had seen

- **Found by:** The simulator, with seed 5,400,992 shortly after 823f425.
- **Symptom:** C5 fails, because a trace reports an add as lost to an erase, and the list of conflicts does not.
- **Cause:** The trace was wrong. One erase had seen the add, and a later erase in another region had not. Compaction removed the first erase once all members had held the second one for the retention.
  The add had reached them later, so it was not aged yet, and the second erase was now the first that hid it.
  Release 0.4.0 removes the erase too, but it compared each write with all erases, so its list has the same false report. Since b7becb4 the index of conflicts examines only the first erase.
- **Fix:** An erase stays until all members have held it for the retention too. The earlier entries of its origin are then aged, so their reports have ended.
- **Rejected, on paper:** Comparing each write with all later erases again, which would list the false report. Keeping an erase until all that it had seen is aged would read each erase in every scan, and keep it for good after a loss.
- **Open:** A write of another origin that reaches some member later than the erase that had seen it can still be traced as lost, for as long as that delay. The known issues cover wrong reports after a compaction.
- **Test:** `a_knowingly_erased_put_does_not_lose_to_a_later_erase_after_a_compaction` in the simulator's `conflict_reports.rs`.
