# A write that returned after a pause or crash was a second winner of its ETag

- **Symptom:** A replica stored a write with an ETag, and was paused or crashed before its second copy. Another replica accepted that ETag. The first write, or its repeat, then got 200 too.
- **Cause:** The lock ends 2 s after its holder falls silent, and a receipt was returned without any check.
- **Fix:** [A repeat or a slow attempt is confirmed](../confirmed-updates.md), and gets 504 if another request has used its ETag.
- **Test:** `test_write_without_a_second_copy_is_no_second_winner_after_its_return` in `tools/regressions/writes/test_conditional_writes.py`.
