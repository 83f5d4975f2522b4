# A repair and a salvage wait for each other

- **Found by:** The simulator, with seed 6,012,656 on 6ef77af.
- **Symptom:** Neither of two replicas with corrupt logs became ready. One shipped nothing from its damaged segment, and rejected the other's skips for its corrupt entries in every round.
- **Cause:** By reading, `OriginSalvage::advance_origin` searches for no entry that a connected peer's log has, and `choose_replacement` rejects a skip whose dependencies are missing. Those dependencies are inferred to be intact only in the other replica's salvage files. Release 0.3.0 has both waits.
- **Fix:** None yet. `SalvageState::run_step` could also fetch the missing dependencies of a rejected skip.
- **Test:** Only that seed, in `tools/regressions/test_simulator_seeds.py`.
