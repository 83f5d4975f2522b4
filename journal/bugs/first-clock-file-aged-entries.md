# A crash before the first `ages` file shortened the retention

- **Found by:** The simulator, with seed 5,015,939.
- **Symptom:** E1 failed, because a purge removed the content of a version some milliseconds before its retention had passed.
- **Cause:** The process was killed between its first clock file and its first `ages` file. The next start took that for [lost ages](lost-ages-postponed-erasure.md), and counted every entry from the first start of the disk.
- **Fix:** The entries count from the restart. At first, the first clock file recorded a running time of zero for that. The [fix for unwritten ages](unwritten-ages-shorten-retention.md) has replaced that special case.
- **Cost:** None.
- **Test:** `a_crash_before_the_first_ages_file_does_not_shorten_the_retention` in the simulator's `clocks.rs`.
