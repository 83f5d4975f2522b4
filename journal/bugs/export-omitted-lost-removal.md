# A restore and `GET /v1/log` served a memory whose delete was lost

**Found by** an independent tester, a model, for the restore. A reviewer, also a model, found the route.

**How it showed.** After every copy of a delete was corrupted, the cluster refused the assistant's reads. A cluster that was restored with the exported deletions served the memory and listed no loss, and the route returned its text.

**Cause.** The export copied only intact removals, and the route did not check for lost ones.

**Fix.** The export also copies the record of each loss that may be a removal, and the later acceptance or recovery of those losses. The restored cluster then refuses what the old one refused. A page of the log gets `repairing` if it has an entry of such an assistant.

A tester, a model, then found that a restore still served a purged version whose superseder was lost without a name. The export now marks such a loss as recovered, which refuses the reads, and omits its acceptance.

**Rejected.** Exporting the legible name as a delete could remove another memory, because the name is unverified.

**Cost.** A loss that an export of a corrupt log has recorded stays in the file, even if a later export finds the entry. The operator then has to accept it after a restore.

**Test.** `test_exported_deletions_cover_corrupt_delete`, `test_exported_deletions_cover_lost_delete_until_its_acceptance`, `test_restore_refuses_purged_version_whose_superseder_is_lost` and `test_log_does_not_serve_memory_whose_delete_is_lost` in `tools/regressions/repair/test_loss_handling.py`.
