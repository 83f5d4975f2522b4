# One trace could hold gigabytes

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** The trace of 90 versions with 4 MB of imported metadata added 350 MiB under a budget of 64 MiB.

**Cause.** A trace was limited to 1,000 entries, but not in bytes.

**Fix.** Its history ends at 32 MiB, as a page of a list does. Its conflicts still cover 1,000 entries.

**Cost.** Older versions of a large memory must be read from the pages of the log.

**Test.** `test_trace_of_large_versions_stays_within_request_pool` in `tools/regressions/resources/test_memory_bounds.py`.
