# A late write that an erase hid had no report

- **Found by:** Independent testers, which are models, on real processes.
- **Symptom:** A late batch that deleted and put one id had `superseded`, but no conflict. In a history on 12 replicas, so had a retried add that two erases followed closely.
- **Cause:** The batch's delete had not arrived superseded, so it stood for the batch, and a delete loses nothing to an erase. For a late write, only the first hiding erase by time was examined. That one can be late itself, and then has seen the write. The record of that history is gone, so this cause fits its description but is not confirmed by it. The same run had two more violations of conflict reports, which cannot be traced without it.
- **Fix:** The batch's put stands for it. A late write loses to the first hiding erase that had not seen it.
- **Checkers:** The simulator now requires the batch's report. It accepts a later erase as the winner if every earlier one can have seen the write.
- **Cost:** None.
- **Test:** The first two tests of `tools/regressions/conflicts/test_erased_late_put_reports.py`, and two scenarios in the simulator's `conflict_reports.rs`.
