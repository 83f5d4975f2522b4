# An update that a late put had kept was reported as lost

- **Found by:** Two independent testers, which are models, on real processes.
- **Symptom:** One region put an id. A cut-off one updated its text, and then took a late put that kept that text. The text was live after the heal, but a conflict named its update as the loser.
- **Cause:** The other region's put was the next write by position. Only the late put's own position showed that the value continued.
- **Fix:** A value that a merging update has kept loses only with that copy.
- **Checkers:** Both required the false report, and no longer do for the fields that can have been kept. The simulator refuses it.
- **Cost:** For each write, conflict detection also scans the merging updates of that memory. This was not measured.
- **Test:** `an_update_that_a_late_put_keeps_has_not_lost_to_an_earlier_put` in the simulator's `conflict_reports.rs`.
