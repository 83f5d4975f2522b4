# A replica served a memory whose delete was in its own salvage file

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After a start with one corrupt entry, while its other holder was down, the replica returned a memory that a later, intact entry had deleted.

**Cause.** Readiness waited for the replica's own salvage only if all members were connected.

**Fix.** Readiness waits until the salvage files are scanned. While the replica lacks entries that it had synced, it refuses reads, updates, backups and created keys with `repairing`.
It stays ready, because its only peer needs it for second copies. A torn write was never synced, and refuses nothing.

**Cost.** Those refusals last until the missing member returns or is removed.

**Test.** `test_replica_with_salvaged_delete_refuses_reads_and_takes_puts` in `tools/regressions/membership/test_readiness.py`.
