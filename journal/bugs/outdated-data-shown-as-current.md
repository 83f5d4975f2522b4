# Traces and the console showed outdated data as current

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** After concurrent updates, "Current" had a replaced text in 172 of 180 traces. The console also kept erased text and the previous assistant's memories, counted refused writes, called a paused replica healthy for 11 s, showed a rate limit as an outage, and rounded long decimals.

**Cause.** For an admin key, `current` has the stored values of the greatest entry, which supplies only some fields of a merge. Panels and the banner changed only when a response arrived, and all failures were treated alike.

**Fix.** `current` has the merged values for every key. An admin key gets the entry's own values in `stored`, because they can be the content of a lost write. A first fix only added the merged values in a new field, which left `current` wrong for every existing program. A query clears its panels first, and a poll that takes 3 s ends the claim of health.

**Cost.** A trace that was open in the console stayed until the next query, which [a later fix](console-kept-erased-text.md) changed.

**Test.** `tools/console/tests/test_misleading_views.py`, and `test_current_version_in_trace_equals_merged_memory` in `tools/regressions/conflicts/test_conflict_reports.py`.
