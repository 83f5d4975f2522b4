# The documented import line made its memory unsearchable

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** No search found the memory of the example in `docs/cli.md`.
- **Cause:** The example had `"embedding": null`, which stores no embedding, and the page did not say so.
- **Fix:** The example leaves the field out, and the page explains its three forms.
- **Test:** `test_documented_import_line_is_searchable` in `tools/regressions/adapters/test_connector_reads.py`.
