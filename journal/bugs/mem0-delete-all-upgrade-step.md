# The upgrade steps omitted that mem0's `delete_all` raises on replicas of 0.3.0

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** The adapter of 0.4.0 raised `PartialWriteError` on a healthy cluster of 0.3.0.

**Cause.** Those replicas report no watermark, so the adapter cannot confirm that it has seen their memories.

**Fix.** The changelog names `delete_all` in the upgrade steps, which upgrade the replicas before the clients. The error stays, because a success could hide remaining memories.

**Cost.** None.

**Test.** None, because it would need a binary of 0.3.0.
