# Damage that a start found was not counted

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A replica salvaged and repaired a corrupt log at its start, but `recallstore_damage_found_total` stayed 0, so no alert fired.
- **Cause:** Only the scrub and failed reads incremented the counter.
- **Fix:** The salvage counts one finding if the recovered log lacks entries that were synced. A torn write does not count, except [on a full disk](torn-write-counted-as-damage.md).
- **Still open:** A start also rewrites a corrupt segment header, and drops a run with a corrupt footer, without counting either. A power loss can tear the header of the last segment, and an outdated run gives the same error as a corrupt one, so counting them as they are would raise false alerts. Telling them apart was not attempted.
- **Cost:** None.
- **Test:** `tools/regressions/repair/test_damage_metric.py`. The case of the header is expected to fail.
