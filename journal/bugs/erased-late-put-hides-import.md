# An erased late put hid a later import without a full report

- **Found by:** The simulator, with seed 2,637.
- **Symptom:** A put's key preceded an erase, after which the id was imported and updated. The put then arrived, and the memory was gone. C5 required a report of the imported or updated text, and there was none. The seed now has another schedule. The missing reports are [fixed](erased-late-put-is-unreported.md).
- **Cause:** An import has generation 0, so the put won, and kept the updates in its own generation, which the erase hides.
- **Tried and undone:** A replica that held the erase and the live memory refused the put with `invalid_timestamp`. A tester, which is a model, showed that this also refused the retry of a put that another region had stored, for the whole partition. No other session's write may make a retry's time invalid.
- **Open:** The put hides the import and its updates. That is the state in which the put arrived in time, and the import then met an erased id (W6). Every entry for that id at that time hides the import, and an acknowledgement needs an entry. A further entry that stores the live memory one generation above the put, as a repair does, is left to try.
- **Test:** `test_erased_put_hides_no_later_import` in `tools/regressions/test_late_attempts.py`, which is expected to fail, and two scenarios for the reports in the simulator's `late_attempts.rs`.
