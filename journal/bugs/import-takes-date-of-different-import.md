# An updated import took the date of a different import

- **Found by:** An independent tester's checker of histories on 12 replicas, after the [fix for repeated imports](repeated-import-had-two-dates.md). The tester is a model. Release 0.3.0 does not have this bug.
- **Symptom:** Two regions imported one id with different texts, and one updated it. After the heal, the memory had the winner's text and the loser's earlier `created_at`, which the conflict report named as lost.
- **Cause:** `find_earliest_attempt_date` took all creations of a generation for attempts of one request, and all imports share one generation.
- **Fix:** The earliest creation supplies its date only if it has the `ROOT` revision of the winner. Compaction and the index already keep both entries. The simulator's model accepted the wrong date, and now refuses it.
- **Cost:** If a different import is the earliest creation, the winner keeps the date of the attempt that its update read, which need not be its own earliest attempt. Compaction removes that one, also in release 0.3.0.
- **Test:** `test_updated_import_keeps_created_at_against_different_import` in `tools/regressions/test_concurrent_creation.py`.
