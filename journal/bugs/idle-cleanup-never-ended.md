# The cleanup after a split did not end on an idle replica

**Found by** the simulator, in one of 3,000 seeds with splits.

**How it showed.** A member stayed in the phase `detached`, and kept a segment with the sibling's entries, until further writes filled its memtable.

**Cause.** A segment can be rewritten only when all its rows are flushed. The cleanup asked for a flush only if the last foreign entry was unflushed, but a flush had ended between that entry and the end of its segment.

**Fix.** It asks for the flush of the whole segment.

**Test.** `a_cleanup_ends_wherever_the_last_write_falls` in the simulator.
