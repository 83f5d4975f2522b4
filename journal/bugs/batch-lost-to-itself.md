# A batch with an opaque key was reported as lost to itself

- **Symptom:** A batch updated an embedding and then its text, and ran on two replicas. The trace reported the embedding as lost to the batch's own text.
- **Cause:** An embedding ranks by its text, so the later attempt's embedding was directly below the earlier attempt's text.
- **Fix:** A write whose greatest attempt is followed by an operation of its own request has lost nothing. The rule applies only to that attempt, because it would otherwise hide a real loss of the greatest one.
- **Test:** `test_batch_with_an_opaque_key_is_not_reported_as_lost_to_itself` in `tools/regressions/conflicts/test_conflict_reports.py`.
