# The report of a kept update ended early

- **Found by:** The simulator, with seed 24,001,057.
- **Symptom:** C5 failed, because a trace lacked the loss of a late put's merging update, which was not aged yet.
- **Cause:** That loss is reported under the update that the put kept, and `report_conflicts` tested the ages of the two named entries. Both had reached all members before the merging update.
- **Fix:** `find_conflicts` also returns the merging updates, and the report lasts until they are aged.
- **Cost:** None.
- **Test:** `the_report_of_a_kept_update_lasts_until_the_late_put_is_aged` in the simulator's `conflict_reports.rs`. The seed has another schedule by now.
