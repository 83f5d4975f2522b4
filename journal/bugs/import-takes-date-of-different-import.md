# An updated import takes the date of a different import

- **Found by:** An independent tester's checker of histories on 12 replicas, after the [fix for repeated imports](repeated-import-had-two-dates.md). Release 0.3.0 does not have this bug.
- **Symptom:** Two regions imported one id with different texts, and one updated it. After the heal, the memory had the winner's text and the loser's earlier `created_at`, which the conflict report named as lost.
- **Cause:** `find_earliest_attempt_date` takes all creations of a generation for attempts of one request, and all imports share one generation.
- **Fix:** None yet. The date should come from the earliest creation with the same root revision, which compaction must then keep. The earlier fix stays, because its bug needed only a retry on a healthy cluster, and the fields of concurrent imports could already mix.
- **Test:** `test_updated_import_keeps_created_at_against_different_import` in `tools/regressions/test_concurrent_creation.py`, which is expected to fail.
