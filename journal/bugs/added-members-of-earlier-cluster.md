# A restored cluster waited for a member of the earlier one

- **Found by:** An independent tester, which is a model, in a test of the [fix for new disks](empty-originals-served-empty-store.md). Release 0.3.0 does not have this bug.
- **Symptom:** After a restore on the old hosts, the replicas stayed `catching_up`.
- **Cause:** `replica.members` survives the data directory, and did not name its cluster.
- **Fix:** The file records `cluster_id` and `restored_at`, and a replica ignores it if either differs.
- **Cost:** None.
- **Test:** The first test of `tools/regressions/membership/test_added_members_file.py`.
