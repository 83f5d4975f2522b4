# An erased late put hid a later import without a full report

- **Found by:** The simulator, with seed 2,637 on a build shortly before this file's commit.
- **Symptom:** C5 required a report that the late put's merging update had lost to an erase, and there was none.
- **Cause:** From the seed's log only: a put's key preceded an erase, after which the id was imported and updated. The put then arrived and kept those updates in its own generation, which the erase hides.
- **Fix:** None yet.
- **Test:** Only the seed, in `tools/regressions/test_simulator_seeds.py`. It needs a direct scenario.
