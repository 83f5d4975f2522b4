# The text of an import was misreported after an update of its embedding

- **Found by:** A reviewer, by reading, and an independent tester on real processes. Both are models.
- **Symptom:** An import, an update of its embedding and a concurrent put gave no report of `text`. If two regions each imported one id and updated its embedding, the report could name the live text as the lost one.
- **Cause:** Such an update raises the position of the imported text. It therefore counted as the next write of that text, for its own import and for the other one.
- **Fix:** The search for the next write of an import's text starts at the raised position.
- **Imports with `replaces`:** Their live text was reported as lost to a concurrent replacement in the same way. They start at the raised position too, unless the next write met a lower text. That write would count as having seen them, and the loss would have no report.
- **Cost:** Conflict detection makes one more lookup for each imported text. This was not measured.
- **Test:** `an_imported_text_is_reported_as_lost_after_an_update_of_its_embedding` and `a_replacing_import_whose_text_is_protected_has_not_lost_it` in the simulator's `conflict_reports.rs`. The C5 checker follows the new order.
