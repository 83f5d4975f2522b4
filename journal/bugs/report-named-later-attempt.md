# A conflict named an attempt that had held its loser

- **Found by:** The simulator, with seeds 8,500,411 and 3,005,363 on a001039.
- **Symptom:** A late put was reported as lost to an entry that was not concurrent with it.
- **Cause:** The winner had two attempts. The reporting replica held the late put and the second attempt, but not yet the first one, which the late put had met. `find_superseder` took any attempt.
- **Fix:** It names an attempt that the late write does not list only once the replica holds all that this write had seen.
- **Checker:** Seed 1,790 then failed, because the checker required a report as soon as any attempt that had not held the loser had arrived. An entry lists only the versions that it replaced, so no replica can tell these two cases apart. The checker now requires the report once the attempts that the late write may have met have arrived. An independent reviewer accepted this, and noted that it also waives a report whose listed attempt is held while another is missing.
- **Cost:** The report appears when the first attempt arrives, and never if every copy of that attempt was destroyed before it replicated. The receipt has `superseded` at once, as before.
- **Test:** `the_report_of_a_late_put_waits_for_the_attempt_that_superseded_it` in the simulator's `late_attempts.rs`, which fails on a001039.
