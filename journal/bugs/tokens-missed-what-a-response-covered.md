# Tokens missed what their response had covered

**Found by** two independent testers, which are models, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The repeat of a delete by filter removed a put that followed its response. | Without a match, it was answered before the time of its key. | It waits for that time, and its token has it. |
| An erase with an older key got 200, and left its session's retried import. | The token of an unchanged import had no time. | It has the time of the stored versions. |
| An update lost to a put that a list of conflicts had named. | The list recorded no read. | It records both entries of each conflict. |

**Cost.** These requests, and the updates after them, can wait.

**Tests.** `tools/regressions/writes/test_late_attempts.py`, and `test_update_waits_for_the_winner_of_a_returned_conflict` in `test_session_reads.py`.
