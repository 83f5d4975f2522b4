# An import after a restore returned erased memories

**Found by** an independent tester, a model, on real processes.

**How it showed.** A memory was imported and erased after a backup. After `restore cluster --deletions`, the same import created it again, where the old cluster reported it as erased.

**Cause.** An import refuses an erased id only if that id has an entry, and neither file had one.

**Fix.** The export adds a delete for each entry after the backup that an exported erase hides. It is dated at the memory's creation, so it hides nothing else.

A tester, a model, then found that exports from both sides of a partition missed a delete. The file now records only what its latest source held, so the next export reads the other entries again, and can repeat some deletions.

**Cost.** An export that finds a new erase reads all entries since the backup again, because an earlier export has kept no ids of live memories. The file grows by one delete for each erased entry.

**Limits.** The export reads only the backup's header. So it adds no delete for a write that reached the source after the backup, if the backup already has its erase.

**Test.** `test_repeated_import_after_restore_returns_no_erased_memory` and `test_exports_from_two_regions_cover_erased_import` in `tools/regressions/backup/test_restored_content.py`.
