# The recovery of a lost entry undid patches and deletes

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After `restore replica` had returned a lost write, concurrent patches were missing, or a memory that the same batch had deleted was readable.

**Cause.** The copy of a verified loss started another generation with only its own fields. The copy of an unverified one had a greater incarnation, and so won against the later entries of its batch.

**Fix.** A verified entry is merged by field revisions in the successor's generation. An unverified entry is not copied if a stored one supersedes it.

**Cost.** None.

**Test.** `test_recovered_update_keeps_concurrent_patch`, `test_update_during_recovery_is_refused_or_survives` and `test_recovered_put_stays_below_delete_of_same_batch` in `tools/regressions/repair/test_loss_repair.py`.
