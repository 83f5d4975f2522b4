# A lost write did not return after the loss of its successor

**Found by** a reviewer, a model, who read the code. It was then reproduced on real processes.

**How it showed.** A put was lost, and later the delete that its repair had written. An intact copy of the put no longer recovered it.

**Cause.** The repeat of that delete had no loss record before it, so it counted as a client's delete, also for `export-deletions`. The recovery also accepted only a successor of the next generation.

**Fix.** The repeat follows a copy of the loss record. The recovery follows the loss records from the current version back to the lost write.

**Failed attempt.** Following the rows of the successors did not work, because a restored replica gets a skip for the lost one.

[A client's update](lost-update-prevented-recovery.md) needed a further fix.

**Cost.** None.

**Test.** `test_put_is_recovered_after_loss_of_its_successor` in `tools/regressions/repair/test_loss_repair.py`.
