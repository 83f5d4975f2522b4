# An update was served before a parent from an unannounced origin

- **Found by:** The simulator, with seed 8,002,214 on a build shortly before this file's commit. An independent tester, which is a model, had suspected it.
- **Symptom:** W3 failed, because a replica served an update 2 ms before the update that it had read arrived.
- **Cause:** From the seed's log and by reading: that parent was the first entry of a restarted replica. No heartbeat had reported it, so `may_receive_entries` took it for an entry that no member holds.
- **Fix:** None yet.
- **Test:** Only the seed, in `tools/regressions/test_simulator_seeds.py`. It needs a direct scenario.
