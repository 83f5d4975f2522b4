# A lost acceptance stays in force on only one replica

- **Found by:** The simulator, with seed 6,016,918 on 6ef77af.
- **Symptom:** A refilled replica refused an assistant's reads because of a lost delete, while a replica with the same watermark served them.
- **Cause:** The last copy of a loss record was destroyed, which is inferred to be the acceptance. `commit_successor` writes again only what `find_entry_text` returns, and that omits loss records.
- **Fix:** None yet. `find_entry_text` could also encode the records of the `LossTable`.
- **Test:** Only that seed, in `tools/regressions/test_simulator_seeds.py`.
