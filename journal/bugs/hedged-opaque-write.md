# A client's own hedge of a write with an opaque key undid later writes

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** An erase with a UUID as its key succeeded through a hedge. Its first attempt arrived after the session's next put, and removed it. The CLI called a repeat with such a key safe.
- **Cause:** Each replica chose its own timestamp for an attempt with an opaque key.
- **Fix:** Both clients send one `Recall-Key-Time` with all attempts of a call, and the CLI says what a repeat with an opaque key can undo. Disabling hedges was rejected, because one abandoned attempt has the same effect.
- **Cost:** None. A caller's own second call still has a new time.
- **Test:** `test_late_attempt_with_an_opaque_key_undoes_no_later_write` in `clients/python/tests/test_partitions.py`, `opaque_key_keeps_its_time_while_an_attempt_is_in_doubt` in `crates/client/tests/client/keys.rs`, and `tools/regressions/commands/test_repeat_advice.py`.

## Why a caller's own repeat stays open

In one history, region A takes a put with key k and then a put of the text X, and the caller repeats the first put in the cut-off region B. In another, B gets that request first.
B cannot tell them apart, and must acknowledge the second (W4), so it acknowledges both and serves the repeated text. That is a second effect, whatever happens later.

Undoing it at the heal is not always possible. Let B itself have taken X after A's put and before the repeat. The repeat makes X dead on B, so an erasure there must remove its only copies (E2). After the heal the right text is X, which exists nowhere.
A store could undo only the repeats whose predecessors it still has. That was not built.

## Why a late delete by filter stays open

Region B holds a memory that matches. In one history, A has updated it so that it does not match, has answered the first attempt, and the repeat reaches the cut-off B. In another, A has done nothing, and B gets the first attempt.
B must delete the memory in the second (W4), so it does in both, and its caller is told so. Restoring the memory at the heal would make searches return a memory whose delete was acknowledged, which S1 and C3 forbid.

Refusing only the attempts without `Recall-First-Attempt` while a member is unreached does not help in general, because the first attempt itself can be the one that B gets, after A has answered a hedge. So A must refuse that hedge too, although it may be the only attempt that arrives.
Then no retry succeeds on either side of a partition, which is when retries are needed, and neither does any request with a caller's own key (W4). The caller can only send a new key, and B deletes the same memory for that.

Both cases have an expected-failure test in `tools/regressions/writes/test_late_writes.py`.
