# A stored batch with an unknown outcome blocked its assistant's updates

- **Found by:** An independent tester, which is a model, on the unreleased 0.5.0.
- **Symptom:** A batch of 20 puts ended as unknown, but reached every replica. A session that continued from the exported token then got `no_peer` for each update of another, older memory of that assistant while any member was down, for an hour.
- **Cause:** For more than eight puts, the [token's part](unknown-put-overrides-own-update.md) names the whole assistant. A replica concluded that it holds the write only from the generation of the updated id, which the batch had not written.
- **Fix:** Such a part also has the nonce of a generated key, in 33 characters. The replica looks that key up, and needs no other member if it holds an attempt, because a frame is atomic.
- **Rejected:** Naming one id of the batch, which can be long, and proves nothing once that id is put again.
- **Limits:** The refusal remains if the replica lacks the batch, or if the caller chose a key of another form.
- **Test:** The last test of `tools/regressions/sessions/test_unresolved_puts.py`. The TypeScript client lacked the nonce at first, and has the last tests of `faults.test.ts` and `retries.test.ts` for it.
