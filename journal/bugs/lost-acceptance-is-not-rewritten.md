# A lost acceptance stayed in force on only one replica

- **Found by:** The simulator, with seed 6,016,918.
- **Symptom:** A refilled replica refused an assistant's reads because of a lost delete, while a replica with the same watermark served them.
- **Cause:** The last copy of the acceptance was destroyed. `commit_successor` writes again only what `find_entry_text` returns, and that omitted loss records.
- **Fix:** The `LossTable` keeps the text of each record, so a repair writes declarations, acceptances and recoveries again. As with a key, a replica that has restarted since the corruption reports the record as lost instead.
- **Still open:** A declaration marks its successor by preceding it in one frame, and a rewritten one is alone. A new disk then takes the repair's delete for a client's, as it did before, but no second loss is listed. A tester, a model, found that, and no fix was attempted. `test_put_is_recovered_after_loss_of_its_loss_record` in `tools/regressions/repair/test_loss_repair.py` is expected to fail.
- **Cost:** A few hundred bytes of RAM for each loss record.
- **Test:** `a_lost_acceptance_is_written_again` in `tools/simulator/tests/simulator/losses.rs`.
