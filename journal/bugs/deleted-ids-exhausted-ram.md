# Deleted ids exhausted the RAM

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** With 500 live memories, the resident memory grew by over 20 B for each deleted id. Under a limit of 48 MiB, the kernel killed the replica after 842,000.

**Cause.** Segment maps and row filters are always resident, and a tombstone must stay, or an old disk would revive its id.

**Fix.** Partial. A replica refuses local writes of ids that it has never held while it is above its critical size without the cache, and those parts exceed a quarter of its limit.
The growth remains a known issue. Its fix is to read maps and filters in checksummed sections through the cache, which makes every lookup of a log position fallible. That was not attempted.

**Cost.** New memories are refused until the limit is raised.

**Test.** `test_new_ids_are_refused_while_stored_ids_fill_the_memory` in `tools/regressions/test_memory_limit.py`. `test_deleted_ids_do_not_stay_in_memory` is still expected to fail.
