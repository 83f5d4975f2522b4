# `export-deletions` omitted a delete after a later put of its id was lost

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A cluster that was restored with the exported deletions served the deleted memory.

**Cause.** Compaction removed the client's delete in favor of the repair's delete, which the export omits.

**Fix.** A repair's delete supersedes no delete.

**Cost.** One more tombstone for such a memory.

**Test.** `test_exported_deletions_include_delete_before_lost_put` in `tools/regressions/repair/test_loss_repair.py`.
