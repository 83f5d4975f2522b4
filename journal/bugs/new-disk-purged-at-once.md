# A restore changed the origins of merged memories

**Found by** an independent tester and a reviewer, which are models.

**Symptom.** Just after `restore cluster`, memories that were merged from concurrent updates had a new `origin` and `sequence`. Tests that inspect a new cluster's history also failed now and then.

**Cause.** A disk without a purge marker took the year 1970 as its last purge, so a periodic purge was due at once. It could remove nothing, since no entry had aged, but it wrote merging updates and sealed the log.

**Fix.** The first interval starts when the replica first serves, and is recorded in the same marker.

**Cost.** A directory of an older release that never finished a purge waits one more interval.

**Test.** `test_restore_keeps_origin_of_merged_memory` in `tools/regressions/backup/test_restored_content.py`.
