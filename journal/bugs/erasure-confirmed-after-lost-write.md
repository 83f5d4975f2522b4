# `compact --wait` confirmed an erasure whose delete was lost

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** An acknowledged erase was corrupt on every replica. The command printed a warning and exited with status 0, while the erased text was in every log.
- **Cause:** The confirmation covered only content that was dead, and the lost write had been the reason for that. A lost put or update that restores the previous version had the same effect.
- **Fix:** The command confirms nothing while an unaccepted loss that is not superseded is a delete, an erase, an unknown or unverified write, or a put or update whose memory exists. It also fails if it cannot list the losses.
- **Failed attempt:** The first version looked up the id of an unverified loss. A second tester corrupted that id, so the memory seemed absent.
- **Cost:** One more request, and one get for each lost put or update. Scripts get status 1 until an operator has resolved such a loss.
- **Test:** `test_content_that_a_lost_put_had_overwritten_is_not_confirmed` and `test_only_a_loss_that_can_have_left_content_prevents_the_confirmation` in `tools/regressions/erasure/test_erasure_confirmation.py`.
