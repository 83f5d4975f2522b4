# Unwritable `ages` files and restarts postpone the erasure

- **Found by:** An independent tester, which is a model, in a test of the fix for [lost ages](lost-ages-shorten-retention.md). That fix added this bug.
- **Symptom:** Both files were unreadable and could not be replaced, and each uptime was below the retention. A deleted text was still stored after twice the erasure deadline.
- **Cause:** The name that records the first loss is written only after both files, so each start counts as the first loss.
- **Open:** No fix was built. Writing that name after any error except a full disk should end it. The tester judged the old bug worse, so its fix stays.
- **Test:** `test_unwritable_ages_files_do_not_postpone_erasure` in `tools/regressions/erasure/test_erasure_deadline.py`, which is expected to fail.
