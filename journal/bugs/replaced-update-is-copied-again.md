# A replaced update is copied again after a loss

- **Found by:** The simulator, with seed 30,013,516 on 6ef77af.
- **Symptom:** A replica that had compacted an update stored it again under a derived origin, although a merging update had replaced its fields. The R1 checker does not model such origins, and rejected the entry.
- **Cause:** By reading, `find_heads` and `is_obsolete` compare only lineage, so `RemovedVersions::fetch_versions` took the update for current. This came with 2e7da98.
- **Fix:** None yet. The copy could be omitted if `assign_roles` gives it no content, and the checker must model the necessary copies.
- **Test:** Only that seed, in `tools/regressions/test_simulator_seeds.py`.
