# The repeat of a lost erase removed later memories

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** An erase was lost without its row. The operator repeated it, as the runbook said, and so erased what had been written since.
- **Cause:** A client's erase has a new time, and nothing used the legible one.
- **Fix:** If the checksum shows that only one byte was wrong, the salvage writes the erase again with its own timestamp. The loss is then listed as superseded, and the assistant is refused until the acceptance, as before.
- **Still open:** With more wrong bytes, nothing confirms the assistant or the time, and a wrong one would erase intact memories. An operator's erase at a given time would need a new request, which was not attempted.
- **Cost:** About 1 in 100,000 erases with several wrong bytes passes for one with a single wrong byte. It is not repeated if its time is then in the future.
- **Test:** `test_repeat_of_lost_erase_keeps_later_memories` in `tools/regressions/repair/test_loss_runbook.py`. The case of two wrong bytes is expected to fail.
