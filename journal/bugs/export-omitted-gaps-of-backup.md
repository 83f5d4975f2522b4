# An export omitted a delete that its backup lacked

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A backup with `--allow-stale` lacked a corrupt delete. The other replicas had it, but `export-deletions` omitted it, so the restored cluster served the memory.
- **Cause:** The backup's watermark covers its gaps, and the export took only later entries.
- **Fix:** The backup's header lists the gaps, and the export starts before the first gap of each origin.
- **Regression:** A tester, a model, found that such a copy could reuse an origin which an earlier restore had given the backup, so that the next restored cluster never became ready. The export now skips the backup's origins.
- **Cost:** The export repeats the deletions that the backup has after a gap.
- **Test:** `tools/regressions/backup/test_export_since_salvaged_backup.py`.
