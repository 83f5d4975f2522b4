# The loss of a corrupt last entry had no name

**Found by** an independent tester, a model, on real processes.

**How it showed.** One bit of the delete of an added memory, the last entry of every log, was flipped. The loss was listed as unknown writes although its header was legible, and the memory was served again. A last update had no name either.

**Cause.** An end that has a zero as its last byte counts as a torn write, and recovery kept no salvage file of it unless an intact entry followed.

**Fix.** Recovery also keeps the file if a legible entry in it is recorded as synced.

**Cost.** None.

**Test.** `test_added_memory_stays_unreadable_after_loss_of_its_delete` in `tools/regressions/repair/test_loss_handling.py`.
