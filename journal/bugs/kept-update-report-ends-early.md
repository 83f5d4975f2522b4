# The report of a kept update ends early

- **Found by:** The simulator, with seed 24,001,057.
- **Symptom:** C5 failed, because a trace lacked the loss of a late put's merging update, which was not aged yet.
- **Cause:** From the seed's log and by reading: that loss is reported under the update that the put kept, and `report_conflicts` tests the ages of the two named entries. Both had reached all members before the merging update, so the report ended 0.1 s early at a retention of 2 s.
- **Fix:** None yet, and none was tried. `find_conflicts` could also return the merging update, whose age should count.
- **Test:** Only the seed, in `tools/regressions/test_simulator_seeds.py`. It needs a direct scenario.
