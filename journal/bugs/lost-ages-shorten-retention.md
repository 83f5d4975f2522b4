# The loss of both `ages` files shortens the retention

- **Found by:** The simulator, with seed 3,100,716.
- **Symptom:** E1 failed, because a purge removed dead content before its retention had passed.
- **Cause:** Two bit flips had corrupted `ages` and `ages-copy` before a start. The replica then [counts every entry as old as the disk](lost-ages-postponed-erasure.md), so that it keeps the erasure deadline.
- **Fix:** None yet. A peer's ages or the timestamps could date the entries, and neither was tried. An exemption in the checker was written and withdrawn, because it weakened the promise.
- **Test:** `the_retention_outlasts_the_loss_of_both_ages_files` in the simulator's `clocks.rs`, which is expected to fail.
