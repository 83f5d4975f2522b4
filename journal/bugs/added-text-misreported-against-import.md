# The live text of an add is reported as lost to an import (open)

- **Found by:** An independent checker of histories on 12 replicas, which a model wrote. Both tests also fail on release 0.3.0.
- **Symptom:** One region adds a memory and updates its embedding. A cut-off region imports that id, and later patches a key. The memory has the add's text with the import's metadata. The add is reported as having lost its text, and the import is not (C5).
- **Cause:** The text follows its embedding, while the update with the greatest version supplies the fields that no update wrote. That is the [mixture of imports](erasure-changed-imported-text.md). `protect_imported_text` skips an added text, because it has no revision. Its position stays equal to the import's, so `find_winner` takes the root of the last update for the source of the text.
- **Repair to try:** If no write of the text follows in the generation, let `find_winner` take the surviving root of `text` from the greatest write of the embedding, as the merge does. That changes no stored entry. Protecting added texts would also correct the report, but would misorder their embedding updates during the upgrade. Neither was built, and neither ends the mixture.
- **Tests:** `test_live_text_of_add_is_not_reported_as_lost_to_import` and `test_text_and_metadata_come_from_one_creation` in `tools/regressions/test_import_reports.py`, which are expected to fail.
