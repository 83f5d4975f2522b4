# The text of an import was misreported after an update of its embedding

- **Found by:** A reviewer, by reading, and an independent tester on real processes. Both are models.
- **Symptom:** An import, an update of its embedding and a concurrent put gave no report of `text`. If two regions each imported one id and updated its embedding, the report could name the live text as the lost one.
- **Cause:** Such an update raises the position of the imported text. It therefore counted as the next write of that text, for its own import and for the other one.
- **Fix:** The search for the next write of an import's text starts at the raised position.
- **Imports with `replaces`:** Their live text was reported as lost to a concurrent replacement in the same way. They start at the raised position too, unless the next write met a lower text. That write would count as having seen them, and the loss would have no report.
- **Correct reports that a checker refused:** An independent checker of histories on 12 replicas, which a model wrote, flagged six reports after this fix. It followed the guarantees, whose definition of positions omitted the raised one and now has it.
  Three named the text of an import with `replaces` as lost to a concurrent update of the embedding, as W6 requires. In one of those histories, later entries show that the text was gone. In the others, an erase or an update of the text came first.
  The other three concerned updates of the embeddings of two different imports. The checker ordered them by time, but they order by their texts, as the merge does.
- **Open:** Two imports can be [reported as lost to each other](imports-lose-to-each-other.md), and an [added text is still misreported](added-text-misreported-against-import.md).
- **Cost:** Conflict detection makes one more lookup for each imported text. This was not measured.
- **Test:** `an_imported_text_is_reported_as_lost_after_an_update_of_its_embedding` and `a_replacing_import_whose_text_is_protected_has_not_lost_it` in the simulator's `conflict_reports.rs`. The C5 checker follows the new order. `test_embedding_update_loses_with_its_imported_text` in `tools/regressions/conflicts/test_import_reports.py` compares the reports with the memory.
