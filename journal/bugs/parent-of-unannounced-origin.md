# An update was served before a parent from an unannounced origin

- **Found by:** The simulator, with seed 8,002,214. An independent tester, which is a model, had suspected it.
- **Symptom:** W3 failed, because a replica served an update 2 ms before the update that it had read arrived.
- **Cause:** That parent was the first entry of a restarted replica. The reader had been paused, and applied the update before the heartbeats that announced the new origin. By its old reports no member held the parent, so it gave the parent up.
- **Fix:** A parent is given up only after a round of reports that starts after the update has arrived. Reads wait until then. A concurrent commit no longer brings a parent back that was given up.
- **Rejected, on paper:** Waiting 10 s for an announcement. Every refill would then refuse the assistants with a lost parent for that long.
- **Cost:** If a parent is really lost, its assistant's reads wait for about two more heartbeats.
- **Test:** `an_update_waits_for_a_parent_whose_origin_is_not_announced_yet` in the simulator's `missing_parents.rs`.
