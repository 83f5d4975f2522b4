# A client repeated an unknown put after its own delete by filter

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** A batch of puts got only a proxy's errors, and the caller deleted its memories by filter. An update of one id then repeated the batch, which created a match.

**Cause.** The record of unresolved puts ignored deletes by filter.

**Fix.** After a delete by filter that was not refused, neither client repeats the earlier unresolved puts of that assistant. Repeating them before the delete was rejected, because a failed repeat would block the delete.

**Cost.** An update of such an id fails until the caller repeats the write, or puts or deletes the id, for at most an hour.

**Test.** `test_update_creates_no_match_of_an_earlier_filter_delete` in `tools/regressions/sessions/test_unresolved_puts.py`, and `unknown_put_is_not_repeated_after_a_delete_by_filter` in `crates/client/tests/client/unresolved.rs`.
