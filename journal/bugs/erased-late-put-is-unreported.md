# Two losses that involve an erased late put have no report

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** A late put whose key preceded an erase hid a later import and the update of its embedding, and no conflict named them. A late batch that deleted and put one id had `superseded` but no report either.
- **Also seen once:** In a history on 12 replicas, a retried add had `superseded` and no report. Two erases of its assistant followed it closely. That case is not traced, and has no test.
- **Cause:** By reading, the put is late in all fields, so `insert_write` does not count it as an overrider, and the erase precedes the import. The second case is not traced.
- **Fix:** None yet. An erased put should count as an overrider of the versions that its erase does not hide.
- **Test:** `tools/regressions/test_erased_late_put_reports.py`, which is expected to fail.
