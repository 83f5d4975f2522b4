# A cancelled adapter put undid the same client's next update

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** In a partition, `aadd_texts` committed, lost its response and was cancelled. An update 100 ms later succeeded on the other side, and was gone after the heal.

**Cause.** The put was recorded as unresolved only when its thread woke, up to seconds later, so the update did not repeat it.

**Fix.** The cancelled coroutine records the put before it ends.

**Cost.** None is known.

**Test.** `test_cancelled_adapter_put_keeps_the_next_update` in `tools/regressions/sessions/test_unresolved_puts.py`.
