# The live text of an add is reported as lost to an import

- **Found by:** An independent checker of histories on 12 replicas, which a model wrote. Both tests also fail on release 0.3.0.
- **Symptom:** One region adds a memory and updates its embedding. A cut-off region imports that id, and later patches a key. The memory has the add's text with the import's metadata. The add is reported as having lost its text, and the import is not (C5).
- **Cause:** The text follows its embedding, while the update with the greatest version supplies the fields that no update wrote. That is the [mixture of imports](erasure-changed-imported-text.md). `protect_imported_text` skips an added text, because it has no revision. Its position stays equal to the import's, so `find_winner` takes the root of the last update for the source of the text.
- **Fix:** An add has a [higher generation](../import-generations.md) than an import, so it wins as a whole.
- **Tests:** `test_live_text_of_add_is_not_reported_as_lost_to_import` and `test_text_and_metadata_come_from_one_creation` in `tools/regressions/conflicts/test_import_reports.py`.
