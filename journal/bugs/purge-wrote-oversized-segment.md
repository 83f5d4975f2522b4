# A purge wrote an oversized segment

**Found by** an independent tester, which is a model, on full disks and then in a longer run.

**Symptom.** A purge wrote a segment of 34 MiB with a `segment_bytes` of 2 MiB, so it never fitted into the disk reserve. After 50,000 updates of a memory with 2,000 patched keys, the segment reached 4 GiB and every replica aborted.

**Cause.** Jobs were joined by an estimate of 170 bytes for each bare entry. But a bare entry keeps its extension, which has a revision for each patched key.

**Fix.** For joining, an entry that becomes bare counts with its whole size. An entry that is bare already counts with its stored size, so a normal pass also sees how much its removal frees.
Bounding a job by all of its input would also have stopped the joining of segments whose entries are removed entirely.

**Cost.** A purge leaves small segments, which a later pass joins.

**Test.** `tools/regressions/erasure/test_segment_sizes.py`. The run of 4 GiB was not repeated.
