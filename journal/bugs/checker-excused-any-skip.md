# The S7 checker excused a missing previous version after any compaction

- **Found by:** A reviewer, which is a model, by reading.
- **Symptom:** `check_previous_state` would have accepted [the repair that deleted intact versions](repair-deleted-intact-versions.md).
- **Cause:** It used the same coarse test as that bug: whether any skip depends on the origin of the lost entry.
- **Fix:** That excuse now needs a declaring replica that has received a skip, has restarted or has had corrupt rows. Only such a replica can have derived its rows from skips.
- **Test:** The planted bug `any-skip-hides-previous-version`.
