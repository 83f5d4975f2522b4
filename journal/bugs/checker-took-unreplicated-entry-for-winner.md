# The S7 checker took an entry that was never replicated for the winner

- **Found by:** The simulator, with seeds 6,012,141 and 6,029,908.
- **Symptom:** S7 failed, because a replica declared a purged version lost after the loss of its superseder.
- **Cause:** The checker was wrong. It counted a later write as a second superseder, although that write had disappeared with its origin's disk before any peer held it.
- **Fix:** An entry supersedes nothing if it never had a second holder, and no process and no disk has it. Any other entry still counts until it is declared lost.
- **Test:** `a_purged_version_is_lost_although_an_unreplicated_put_had_replaced_it` in the simulator's `losses.rs`.
