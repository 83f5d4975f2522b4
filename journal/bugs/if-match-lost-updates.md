# `If-Match` lost updates on a healthy cluster

**Found by** an independent tester, a model, on real processes of 0.4.0.

**How it showed.** Two clients in two regions made 200 acknowledged increments with a get and `If-Match`, and the counter ended at 107. No fault was injected.

**Cause.** Each replica compared the ETag with its own state, so two replicas accepted the same ETag within one replication delay.

**Fix.** One member for each assistant executes all writes with an ETag. [The design](../conditional-writes.md) has the details.

**Cost.** Such a write takes a round trip to that member, which is in another region for two of three assistants.

**Test.** `concurrent_increments_in_two_regions_all_count` in `crates/cli/tests/cluster/conditional_writes.rs`. Before the fix, its 60 increments ended at 30.
