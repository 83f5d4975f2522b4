# A repair restores an older version that was not flushed

- **Found by:** The simulator, with seed 6,016,551 on 6ef77af.
- **Symptom:** After the loss of a put, the memory returned to an older put instead of the previous one.
- **Cause:** `GarbageScan::scan_next_keys` reads only flushed rows. It missed the older put in the tail, so `keep_previous_header` kept no header of the previous one. By reading, this came with 40e1e06, and release 0.3.0 leaves the memory absent.
- **Fix:** None yet. The header could also be kept if the tail has a row of that key.
- **Test:** Only that seed, in `tools/regressions/test_simulator_seeds.py`.
