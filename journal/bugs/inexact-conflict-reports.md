# Conflict reports named the wrong writes, or ended early

**Found by** independent testers, which are models, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The report of an erased write ended when its id was written again. | An erase counted as the winner only if the field had no next write. | It counts if it precedes the generation of that write. |
| A put that arrived erased was named as the winner of an earlier late write. | The search for a compacted writer accepted any entry at the held position. | It skips such a put, so the erase wins. A [late delete](late-delete-of-erased-put.md) has lost nothing. |
| A late put's merging update was named as a loser. | It stores the kept value at a new position. | The report names the update that wrote the value, unless compaction has removed it. |
| The text of an import with `replaces` lost without a report. | An update of its embedding counted as the next write of the text. | The search for the next write skips that update. |
| The metric counted each attempt of a lost write. | A further attempt made a new pair of versions. | It rises only by as much as the memory's number of lost writes. |

**Cost.** The counter reads the history of a memory with a new conflict twice.

**Open.** Losses to a repair are not reported, compaction can end a report early, and an entry stores only 1,024 parents. No fix of these was attempted.

**Tests.** `tools/regressions/conflicts/test_conflict_reports.py`, and `test_kept_update_that_a_late_delete_removes_is_named_as_the_loser` in `test_late_writes.py`. Both checkers now require the report of an erased write after a later put, and the simulator refuses an erased late put as a winner.
