# `restore replica` removed a live added member

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** A cut-off region removed an added member with mode `force`, and was itself removed. The runbook then restored its backup into a member with an old `[[members]]` list, and all members removed the running added member.
- **Cause:** The [check for such removals](forced-removal-discards-writes.md) read only `[[members]]`, and not `replica.members`.
- **Fix:** The restore and the start read the members through one function, `read_configured_members`.
- **Cost:** The restore is also refused if `replica.members` still lists a member that the cluster removed while this replica was down. The message says to delete it there. A member that neither file names is not protected.
- **Test:** `test_restore_refuses_backup_that_removes_added_member` in `tools/regressions/membership/test_added_members_file.py`.
