# An erased late put hid a later import without a full report

- **Found by:** The simulator, with seed 2,637.
- **Symptom:** A put's key preceded an erase, after which the id was imported and updated. The put then arrived, and the memory was gone. C5 required a report of the imported or updated text, and there was none. The seed now has another schedule. The missing reports are [fixed](erased-late-put-is-unreported.md).
- **Cause:** An import has generation 0, so the put won, and kept the updates in its own generation, which the erase hides.
- **Tried and undone:** A replica that held the erase and the live memory refused the put with `invalid_timestamp`. A tester, which is a model, showed that this also refused the retry of a put that another region had stored, for the whole partition. No other session's write may make a retry's time invalid.
- **Why no merge rule helps:** The put hides the import and its updates. That is the state in which the put arrived in time, and the import then met an erased id (W6). Every entry for that id at that time hides the import, and an acknowledgement needs an entry.
- **Fix:** A replica that holds an erase of the assistant answers `erased` for every id that it does not know, so no acknowledged import exists to be hidden. An import with `overwrite` is a put after the erase, and wins. Dropping old tombstones needs this too, or an import would return a memory that was deleted before the erase.
- **Cost:** Filling an erased assistant again needs `overwrite`.
- **Second fix:** An import on a replica that lacked the erase still created the memory, and survived if it was later. [Every erase now hides every import](../import-generations.md).
- **Test:** `test_erased_put_hides_no_later_import` in `tools/regressions/writes/test_late_attempts.py`, and two scenarios for the reports in the simulator's `late_attempts.rs`.
