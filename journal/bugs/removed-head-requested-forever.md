# A replica requested a removed update forever after a loss

- **Found by:** The simulator, with seed 950,082 at 823f425. The faulty code is also in release 0.4.0.
- **Symptom:** Two replicas exchanged repair requests and compacted ranges twice a second without end. No answer was wrong, but the replica checked no later loss for removed versions.
- **Cause:** After a loss without rows, a replica fetches each version of that memory which a peer names as current. The peer named its heads by their rows. The row of a concurrent update stays a head until the next merge, also after compaction has removed its entry. An idle replica never merges.
- **Fix:** A refusal names only the heads whose entries are stored. A search that got its answer before the removal starts again after 3 s.
- **Rejected, on paper:** Ending the fetch at the first compacted range. Another member can still hold the version whole.
- **Test:** `an_update_that_all_members_have_removed_is_not_requested_after_a_loss` in the simulator's `losses.rs`.
