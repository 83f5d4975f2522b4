# An audit got an idle replica killed

**Found by** an independent tester, which is a model, in a real cgroup with the documented RAM.

**Symptom.** After ten origins had updated 68,000 memories in turn, an audit took over 100 MiB.

**Cause.** Its scan of the rows kept each origin's latest update of every memory, until the scan of the log reached that memory.

**Fix.** It keeps only the position of such a memory, and looks its rows up again.

**Cost.** One more lookup for each memory that several origins have updated within the history retention.

**Test.** `test_audit_holds_no_rows_of_memories_that_many_origins_updated` in `tools/regressions/resources/test_memory_bounds.py`.
