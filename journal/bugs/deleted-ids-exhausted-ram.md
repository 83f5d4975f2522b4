# Deleted ids exhausted the RAM

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** With 500 live memories, the resident memory grew by over 20 B for each deleted id. Under a limit of 48 MiB, the kernel killed the replica after 842,000.

**Cause.** Segment maps and row filters are always resident, and a tombstone must stay, or an old disk would revive its id.

**Fix.** Partial. A replica refuses local writes of ids that it has never held while it is above its critical size without the cache, and those parts exceed a quarter of its limit.
A peer with more RAM could still fill it. So at a second level it commits only revocations and member changes, and acts toward its peers as with a broken index. Both levels also count the unused budget, which a load can take at any moment.
The growth remains a known issue. Its fix is to read maps and filters in checksummed sections through the cache, which makes every lookup of a log position fallible. That was not attempted.

**Cost.** New memories are refused until the limit is raised. At the second level so are deletes and erases, and the replica stops serving.

**Test.** `test_new_ids_are_refused_while_stored_ids_fill_the_memory` and `test_entries_of_peers_wait_while_stored_ids_exhaust_the_memory` in `tools/regressions/resources/test_memory_limit.py`. `test_removed_ids_do_not_stay_in_memory` passes for deleted ids, and is still expected to fail for erased ones.
