# A client's own hedge of a write with an opaque key undid later writes

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** An erase with a UUID as its key succeeded through a hedge. Its first attempt arrived after the session's next put, and removed it. The CLI called a repeat with such a key safe.
- **Cause:** Each replica chose its own timestamp for an attempt with an opaque key.
- **Fix:** Both clients send one `Recall-Key-Time` with all attempts of a call, and the CLI says what a repeat with an opaque key can undo. Disabling hedges was rejected, because one abandoned attempt has the same effect.
- **Cost:** None. A caller's own second call still has a new time.
- **Test:** `test_late_attempt_with_an_opaque_key_undoes_no_later_write` in `clients/python/tests/test_partitions.py`, `opaque_key_keeps_its_time_while_an_attempt_is_in_doubt` in `crates/client/tests/client/keys.rs`, and `tools/regressions/test_repeat_advice.py`.
