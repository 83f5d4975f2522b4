# An updated import took the date of a different import

- **Found by:** An independent tester's checker of histories on 12 replicas, after the [fix for repeated imports](repeated-import-had-two-dates.md). The tester is a model. Release 0.3.0 does not have this bug.
- **Symptom:** Two regions imported one id with different texts, and one updated it. After the heal, the memory had the winner's text and the loser's earlier `created_at`, which the conflict report named as lost.
- **Cause:** `find_earliest_attempt_date` took all creations of a generation for attempts of one request, and all imports share one generation.
- **Fix:** The earliest creation supplies its date only if it has the `ROOT` revision of the winner. Compaction and the index already keep both entries. The simulator's model accepted the wrong date, and now refuses it.
- **Cost:** If a different import is the earliest creation, the winner keeps the date of the attempt that its update read, which need not be its own earliest attempt. Compaction removes that one, also in release 0.3.0.
- **Open:** A tester of this fix, also a model, showed that a purge can then change the date and the ETag (E2). A replica that lacks the different import stores the earlier attempt's date in its merging update, which outranks the update that supplied the date elsewhere. The least date of all updates would be no fix, because compaction removes superseded ones. The fix stays, since this needs three cut-off regions and a purge, and the old bug only two regions. It ended when imports got [one creation](../import-generations.md), so that no attempt replaces the date of another.
- **Test:** `test_updated_import_keeps_created_at_against_different_import` in `tools/regressions/writes/test_concurrent_creation.py`.
