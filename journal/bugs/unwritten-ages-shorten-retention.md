# A restart shortens the retention if no ages were ever written

- **Found by:** The simulator, with seed 6,020,727 on 6ef77af.
- **Symptom:** After the checkpoint had failed in three processes, a purge removed content before the retention.
- **Cause:** By reading, the [earlier fix](first-clock-file-aged-entries.md) covers only the first clock file. Later ones record a running time, so a start takes the absent `ages` file for a lost one.
- **Fix:** None yet. The clock files could record no running time until an `ages` file has been written.
- **Test:** Only that seed, in `tools/regressions/test_simulator_seeds.py`.
