# A refused export of deletions left its backup open

- **Found by:** The black-box check with operations and a tombstone retention of 4 s, which repeated an export that came too late.
- **Symptom:** After eight refusals, the replica answered every export and `backup create` with `the replica already has 8 open backups` for two minutes. The refusal had advised a new backup.
- **Cause:** The command closed the replica's backup only after reading its pages.
- **Fix:** It also closes the backup when it refuses the source.
- **The check was wrong too.** `restore_after_compaction` waits longer than that retention, so the refusal was the documented answer. The check now accepts it only if the retention has passed since the previous export began, and then restores the backup alone.
- **Test:** `test_a_recent_backup_restores_and_an_old_one_needs_a_new_cluster` repeats the refused export nine times.
