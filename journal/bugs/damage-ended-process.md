# A corrupt entry with a corrupt row ended the process

**Found by** a reviewer, a model, and confirmed on real processes.

**How it showed.** The replica exited with status 1, and stayed down without a supervisor.

**Cause.** Only a start can cut the log, because the watermark of a running replica must never fall.

**Fix.** `serve` executes itself again after that error.

**Cost.** The replica's connections close, as in any restart.

**Test.** `test_corrupt_entry_with_corrupt_row_does_not_end_the_process` in `tools/regressions/repair/test_damage_handling.py`.
