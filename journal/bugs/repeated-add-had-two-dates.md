# A repeated add had two dates

**Found by** an independent tester, a model, on real processes, and by the black-box check.

**Symptom.** Two cut-off regions each took an attempt of an add with an opaque key. Both memories had one ETag and different dates. If the later one was patched, the memory kept the later `created_at` after the heal.

**Cause.** An add had no field revision, so its ETag covered no date. An update copies `created_at` from the attempt that it read.

**Fix.** Such an add records its default date in a revision without a rank (`Revision::for_attempt_date`), which updates inherit. The header of the earliest attempt, which compaction keeps, replaces that date in reads and in the index.
Entries of earlier releases lack the revision, so their memories keep their dates, ETags and index records.

**Rejected.** Taking the date from the earliest attempt in all memories would contradict stored index runs. Making that attempt a source of content would block the assistant once a replica of 0.3.0 has compacted it.

**Cost.** 32 bytes in each such add. The ETag in a repeat's receipt gets 412 once an earlier attempt has arrived. A replica of 0.3.0 still indexes the later date, which the changelog covers.

**Tests.** The tests about a repeated add in `tools/regressions/writes/test_concurrent_creation.py`. The simulator's model requires the earliest date, and that an ETag names one such date.
