# The C5 checker refuses a winner with the timestamp of a removed erase

- **Found by:** The simulator, with seed 7,228,830.
- **Symptom:** C5 fails, because an add is reported as lost to a delete, and the checker expects an erase.
- **Cause:** The checker is wrong. An erase and a delete had equal timestamps, and both were concurrent with the add. The product and the checker both name the erase in such a tie.
  Compaction then removed that erase, which later erases had superseded, so the replica named the delete. After such a removal the checker accepts only a winner at a greater position, and the delete's is equal.
- **Fix:** After the removal of that erase, the checker also accepts the next write of the field if it has the erase's timestamp. The guarantees now state the order of this tie.
- **Test:** `a_delete_with_the_timestamp_of_a_removed_erase_is_named_as_the_winner` in the simulator's `conflict_reports.rs`, which fails without the fix. It replaces a test of the seed, whose schedule had changed, so that it passed without any fix.

A later run of 300 seeds had the same failure with a put as the winner. Its timestamp was equal to that of a late erase, and the model named the erase. That was seed 710,049, whose schedule has changed since.
