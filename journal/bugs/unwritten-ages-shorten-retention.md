# A restart shortened the retention if no ages were ever written

- **Found by:** The simulator, with seed 6,020,727 on 6ef77af.
- **Symptom:** After the checkpoint had failed in three processes, a purge removed content before the retention.
- **Cause:** The [earlier fix](first-clock-file-aged-entries.md) covered only the first clock file. Later ones recorded a running time, so a start took the absent `ages` file for a lost one, and every entry for as old as the disk.
- **Fix:** The ages [start again](lost-ages-shorten-retention.md) at each such start. It counts towards the limit on repeated losses only once both files have been written.
- **Cost:** A replica that can never write these files purges periodically only if a process runs for the retention. The same already held for the entries after the last written checkpoint.
- **Test:** `restarts_before_the_first_ages_file_do_not_shorten_the_retention` in the simulator's `clocks.rs`.
