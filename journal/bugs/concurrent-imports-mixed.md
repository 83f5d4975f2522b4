# Concurrent imports of one id mixed

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** After a partition, a memory had the text of one import, and the metadata and `created_at` of another.
- **Cause:** An update of the embedding raised only the imported text, and `replaces` only the fields that it named. The update with the greatest version supplied the others.
- **Failed attempt:** [Raising the metadata's own revision](../single-fault-answers.md) hid that from the conflict rules, which then named the live metadata as lost. It also had no place for the rank of `created_at`.
- **Fix:** An entry stores the rank of its import once, as `FieldId::IMPORT`. That is the least rank of the metadata, of each key and of `created_at`, and it selects `ROOT`. The conflict rules for a raised text now apply to each of those fields.
- **Cost:** 24 bytes in each entry that descends from a replacing or protected import. Entries of earlier releases lack the field, and merge as before until their next such update.
- **Tests:** `test_text_and_metadata_come_from_one_import` and `test_created_at_comes_from_the_import_that_was_replaced` in `tools/regressions/conflicts/test_import_reports.py`, and `import_histories.rs` in the simulator.
