# `restore replica` returned erased content

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** After a restore from a backup that preceded a confirmed erasure, the text was in the replica's files, traces and new backups.

**Cause.** All ages start at zero on a restored disk, so its first purge removed nothing.

**Fix.** The restore leaves a marker. Once the replica is ready, it purges all dead content whatever its age, without merging updates.
It first looks for the entries that were declared lost, because their successors have made them dead and the backup may have the only copy.

**Cost.** The traces of a restored replica lack the content of dead versions.

**Test.** `test_restored_replica_removes_erased_text` in `tools/regressions/backup/test_restored_content.py`.
