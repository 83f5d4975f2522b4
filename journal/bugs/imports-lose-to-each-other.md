# Two imports are reported as lost to each other

- **Found by:** A model that traced a history on 12 replicas. The checker of that history did not flag it. The test passes on release 0.3.0, which raises no imported text.
- **Symptom:** Two cut-off regions import one id with different texts, and each updates its embedding. The region with the lower text then puts the id. Each import is reported as having lost its text to the other, although the guarantees say that the memory continues from one of them (C5). The memory itself is correct.
- **Cause:** `find_winner` chooses the surviving root for each import from the write that follows its [raised position](protected-import-text-misreported.md). The lower text is followed by the other region's update, which descends from the greater text. The greater text is followed by the put, which replaced the lower one.
- **Failed attempt:** The next write itself was named as the winner over a protected import. But its replica can have held that import as a loser, which its entry does not show, so the report named two writes that were not concurrent. A scenario with a one-way partition showed it, after 600 random histories without one had passed.
- **Fix:** For each field, all imports of a generation look up the same next write, the first one above every imported position. Its root survives, or else that of the greatest import, so the reports have no cycle. The special case for a protected root is deleted. 4,000 random histories pass; six of them first showed that the shortcut for metadata keys needed the same position.
- **Test:** `test_imports_are_not_reported_as_lost_to_each_other` in `tools/regressions/conflicts/test_import_reports.py`, and `import_histories.rs` in the simulator.
