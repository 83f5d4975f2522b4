# An erased late put hid a later import without a full report

- **Found by:** The simulator, with seed 2,637.
- **Symptom:** A put's key preceded an erase, after which the id was imported and updated. The put then arrived, and the memory was gone. C5 required a report of one more field.
- **Cause:** An import has generation 0, so the put won, and kept the updates in its own generation, which the erase hides.
- **Fix:** A replica that holds the erase and the live memory refuses the put with `invalid_timestamp`. The put would never have been readable, so the refusal loses nothing. The simulator requires that refusal.
- **Remains by W6:** An attempt on a replica that lacks the erase or the import is concurrent with it, and an import loses to every put that arrives later. The lost updates are reported.
- **Open:** A tester showed that the refusal also reaches the retry of a put that another region has stored, whose outcome then stays unknown until the heal. The refusal stays, because without it an acknowledged import and its updates are lost on a healthy cluster. An acknowledgement without an entry has no receipt, and every entry for that id at that time hides the import. `test_late_attempts.py` has the expected failure.
- **Test:** `a_put_that_precedes_an_erase_hides_no_later_import` in the simulator's `late_attempts.rs`. The test after it covers a replica that lacks the erase.
