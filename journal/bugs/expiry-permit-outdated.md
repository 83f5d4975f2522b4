# A short key lifetime prevented every delete of an expired memory

- **Found by:** The simulator, in 10 of the 40 seeds from 3,000,000,000, and then on real processes with a key lifetime of 1 s and regions 300 ms apart. The default of an hour is not affected.
- **Symptom:** Expired memories stayed hidden but stored, and a requested purge never finished.
- **Cause:** A permit was valid for half a key lifetime from the members' last reported commit times. Their heartbeats and the second round took longer than that, so each permit was outdated when it was granted.
- **Fix:** `compute_max_backdating` leaves a permit at least 2 s. With a key lifetime under 4 s, that delays the checkpoints by the difference. A round that always takes longer than 2 s still needs a longer lifetime.
- **Test:** `test_the_shortest_key_lifetime_allows_deletes_across_regions` in `tools/regressions/expiry/test_expiry_faults.py`.
