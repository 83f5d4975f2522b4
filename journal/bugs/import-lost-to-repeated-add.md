# An import lost to a repeated add without a report

- **Found by:** An independent tester, which is a model, with a checker of recorded histories.
- **Symptom:** A replica lacked an add, imported its id, and then took a repeat of that add. The add's text replaced the imported one, and no trace, list or counter reported it.
- **Cause:** The repeat followed the import on one origin, so it counted as having seen it. The filter of candidates also compared only the times in versions, and an import's version has none.
- **Fix:** An add with an earlier timestamp never counts as a knowing replacement of an import, as C5 already says of other earlier writes.
- **Test:** `an_import_that_loses_to_a_repeated_add_is_listed_and_counted` in the simulator's `conflict_reports.rs`.
