# Two imports are reported as lost to each other (open)

- **Found by:** A model that traced a history on 12 replicas. The checker of that history did not flag it. The test passes on release 0.3.0, which raises no imported text.
- **Symptom:** Two cut-off regions import one id with different texts, and each updates its embedding. The region with the lower text then puts the id. Each import is reported as having lost its text to the other, although the guarantees say that the memory continues from one of them (C5). The memory itself is correct.
- **Cause:** `find_winner` chooses the surviving root for each import from the write that follows its [raised position](protected-import-text-misreported.md). The lower text is followed by the other region's update, which descends from the greater text. The greater text is followed by the put, which replaced the lower one.
- **Repair to try:** If the next write replaced a position below the raised one, report that write as the winner, not its root. The lower text is then lost to the greater one, and that one to the put. The simulator's C5 checker needs the same rule. This was not built.
- **Test:** `test_imports_are_not_reported_as_lost_to_each_other` in `tools/regressions/conflicts/test_import_reports.py`, which is expected to fail.
