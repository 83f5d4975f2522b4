# An erase or delete by filter loaded the whole index

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** In an assistant of 200,000 memories, either request raised the resident memory from 30 to 200 MiB under a budget of 32 MiB.

**Cause.** If the view did not fit in the cache, their plans built it in one piece, which no pool was charged for.

**Fix.** The plans need only a count, two timestamps and one entry id for each origin. Those are collected over the parts of the view.

**Cost.** None.

**Test.** `test_delete_by_filter_and_erase_read_large_assistant_in_parts` in `tools/regressions/resources/test_memory_bounds.py`.
