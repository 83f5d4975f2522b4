# The E1 checker forgot which members an old disk had waited for

- **Found by:** The simulator, with seed 18,005,793.
- **Symptom:** E1 failed, because a replica removed an entry whose superseder an added member lacked.
- **Cause:** The checker was wrong. All members had held the superseder before the addition, and the restored disk recorded that. But the checker used what the node had held when it last learned of the member, which was on an empty disk in between.
- **Fix:** A copy of a disk carries that record, and a restore of its log restores it. A removal is accepted only if it would have been accepted on the copied disk.
- **Test:** `an_old_disk_removes_what_all_members_held_before_an_addition` in the simulator's `membership.rs`.
