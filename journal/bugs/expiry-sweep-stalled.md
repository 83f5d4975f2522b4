# One memory stopped the deletes of all expired ones

- **Found by:** An independent tester, which is a model, before release 0.5.0.
- **Symptom:** Expired memories stayed hidden, but were neither deleted nor purged, in two cases. One client put one id every 30 ms with a past `expires_at`, and no other assistant's memory was deleted. Or two of three clocks were a day ahead, and a memory that had expired by all three was not deleted.
- **Cause:** A sweep waits at the first live memory that it may not delete. Each put of that id outdated the permit before its two rounds had ended. With the fast clocks, the sweep waited for the correct one, and its fixed end of the log excluded all later writes.
- **Fix:** A sweep passes a memory whose generation is later than the sweep's start, because that put has a row of its own. Only puts can repeat, since an expired memory refuses updates. A sweep that waits for a clock starts again once a later write has expired by every clock, and keeps the dates that it has finished.
- **Rejected:** A sweep up to the earliest clock would never wait for one, but its lag metric would stay at zero while a member is down.
- **Tests:** `test_frequent_puts_of_one_expired_id_delay_no_other_delete` and `test_one_correct_clock_prevents_an_early_delete` in `tools/regressions/expiry/test_expiry_faults.py`. The second one had passed only because its write preceded the first sweep.
