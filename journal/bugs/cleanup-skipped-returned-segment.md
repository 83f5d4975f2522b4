# A cleanup left the sibling's entries in a segment that had returned

**Found by** the simulator, in one of about 10,000 seeds with splits.

**How it showed.** A split was complete, and a log file still had the content of another shard's assistant, which no erasure would reach.

**Cause.** A power loss kept the cleanup's progress, and undid the removal of a segment that it had rewritten. The rewrite was unreadable, so the start used the original, and the cleanup resumed after it.

**Fix.** The cleanup syncs the log's directory before it records its progress.

**Test.** `a_segment_that_returns_after_a_power_loss_is_cleaned_again` in the simulator.
