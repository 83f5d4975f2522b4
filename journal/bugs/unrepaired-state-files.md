# A corrupt `log/parents` or `log/synced` file was never repaired

**Found by** the simulator, in seeds 5015710, 5019395, 18002439, 18005595 and 18010824. A check of the other files found the same for `synced`, which the checker had exempted.

**How it showed.** A flipped bit stayed in `parents` until the next flush, and in the header of a `synced` file until the next start. After a start with a corrupt `parents` file, a read showed a part of a batch.

**Cause.** The scrub read only segments and runs, and a start took a corrupt `parents` file for an absent one.

**Fix.** Each pass of the scrub verifies these files, and the worker that writes one replaces it. A start with a corrupt `parents` file derives it from the whole log. The checker no longer exempts `synced`.
Two of 5,000 seeds then failed because a commit had overwritten a flipped byte with the same value, so the simulated disk now forgets a flip that is overwritten.
The other files need nothing: `ages` and `ages-copy` are rewritten periodically, a quarantined file is corrupt by definition, and the markers are empty.

**Cost.** That start reads the whole log.

**Test.** `test_scrub_repairs_state_file` and the case `flushed` of `test_later_update_does_not_expose_half_of_batch` in `tools/regressions/writes/test_batch_visibility.py`.
