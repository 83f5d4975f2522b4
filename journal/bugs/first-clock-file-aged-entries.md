# A crash before the first `ages` file shortened the retention

- **Found by:** The simulator, with seed 5,015,939.
- **Symptom:** E1 failed, because a purge removed the content of a version some milliseconds before its retention had passed.
- **Cause:** The process was killed between its first clock file and its first `ages` file. The next start took that for [lost ages](lost-ages-postponed-erasure.md), and counted every entry from the first start of the disk.
- **Fix:** The first clock file of a disk records a running time of zero, so the entries count from the restart.
- **Cost:** None. If both `ages` files are lost later, the erasure deadline still takes precedence over the retention.
- **Test:** `a_crash_before_the_first_ages_file_does_not_shorten_the_retention` in the simulator's `clocks.rs`.
