# A repeated batch had no effect after a repair, and did not say so

- **Found by:** The simulator, with seed 15,004,750 on a001039.
- **Symptom:** A batch put a memory and updated it. After the update was lost, a repeat of the batch got 200 without `superseded`, and the memory kept the put's text.
- **Cause:** The repair restores the put in the next generation, with the put's writer. `describe_replacement` took that writer as proof that the generation was the request's own.
- **Fix:** A generation that a repair started supersedes the repeat, whoever wrote its content.
- **Cost:** The caller must write again with a new key, because the repeat still has no effect. The repeat of a put whose content the repair restored is marked too.
- **Test:** `the_repeat_of_a_batch_below_the_repair_of_its_last_entry_is_superseded` in the simulator's `losses.rs`, which failed with the seed's violation.
