# The C5 checker refuses a winner with the timestamp of a removed erase

- **Found by:** The simulator, with seed 7,228,830.
- **Symptom:** C5 fails, because an add is reported as lost to a delete, and the checker expects an erase.
- **Cause:** The checker is wrong. An erase and a delete had equal timestamps, and both were concurrent with the add. The product and the checker both name the erase in such a tie.
  Compaction then removed that erase, which later erases had superseded, so the replica named the delete. After such a removal the checker accepts only a winner at a greater position, and the delete's is equal.
  This diagnosis is from the log and the code, and no scenario confirms it.
- **Open:** No fix was built. If the removed write is an erase, `is_winner` should also accept an equal position. The guarantees name the erase only if it precedes the next write, so they should state the order of this tie too.
- **Test:** Only the seed, in `tools/regressions/test_simulator_seeds.py`, which is expected to fail.

A later run of 300 seeds had the same failure with a put as the winner. Its timestamp was equal to that of a late erase, and the model named the erase. That was seed 710,049, whose schedule has changed since.
