# A late put or delete silently undid a later update

**Found by** independent testers, which are models, on real processes.

**Symptom.** A put with a timestamped key arrived after an update that had a later time. It got 200 without `superseded`, the update was gone, and no conflict was listed.

**Cause.** A put starts a generation, and the greatest generation wins as a whole. The conflict rules took all that a replica held as knowingly replaced, even if it was later than the request. Both checkers had the same rules.

**Fix.** The put's frame ends with a merging update that stores the later fields in the new generation (`plan/late_put.rs`). The merge order is unchanged, so replicas of 0.3.0 derive the same state. A write that overrides a value with a later timestamp is now always reported. It lists `UPDATED_AT` among its lost fields, which lets the index of conflicts find it by its row.

A later update of only the embedding is kept too, by a put or an update that has the same text. With another text, that embedding would make searches find the memory by words that it no longer has, so it is dropped and reported (C4).

**Rejected.** A refusal leaves a first attempt that wins later. A put that is stored as an update of the old generation loses to an earlier delete or erase that its replica lacks. A late delete that changes nothing would be acknowledged and leave its text searchable.

**Open, and unavoidable.** An attempt on a replica that lacks the update still wins, with a report, unless another attempt meets the update. No store avoids that and keeps W4, C3 and E2, whether it uses a merge rule or a merging update.

1. Let three cut-off regions take a delete at time 1, a late put with time 2, and an update of the text at time 3. None can refuse (W4), because each sees what it would see without the other two requests.
2. The last two regions connect, and cannot know whether the delete exists. If the update is to survive, they must serve its text, so the put's text is replaced, and an erasure removes it (E2).
3. Then the delete arrives. It removes the update (C3), but not the later put, so the right text is the put's, which exists nowhere.

A merging update that is written when both entries meet is step 2, and makes the update survive the delete. That would turn a reported loss into deleted text that returns.
One that waits for all members serves the put's text meanwhile, so the update is undone for the whole partition, and for good after an erasure.

**Cost.** Such a put reads the memory and stores a second entry. A replica of 0.3.0 that replays such a batch returns one more receipt for each merging update.

**Tests.** `tools/regressions/writes/test_late_writes.py`. The simulator checks every put in `t2_one_write.rs`, and the black-box check in `held_versions.py`.
