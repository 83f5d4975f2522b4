# Raising the history retention let a late attempt revive a deleted memory

**Found by** an independent tester, a model, on real processes.

**How it showed.** A put and an add with timestamped keys were deleted, and their tombstones were dropped. After a rolling restart with a longer `history_retention_seconds` or `min_key_lifetime_seconds`, a repeat of either request created the memory again on all replicas.

**Cause.** A checkpoint relies on no write being stamped more than two key lifetimes back. The check of a key used only the present lifetime, not the one with which the checkpoints were measured.

**Fix.** A key whose time is below the latest checkpoint's is refused. With a constant lifetime, such a key has always expired anyway.

**Test.** `test_a_longer_history_retention_admits_no_attempt_below_a_dropped_delete` in `tools/regressions/erasure/test_tombstone_retention.py`. Before the fix, the repeat got 200.
