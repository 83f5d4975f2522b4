# Old copies of data directories served deleted memories

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A region that started on earlier copies of its directories, without the other regions, returned a memory whose delete it had acknowledged.

**Cause.** Any non-empty disk counted toward the majority of a region. In a region of one replica, it needed no peer at all.

**Fix.** A file in the log is named after its own inode number and birth time, so a copy is recognized and counts as empty.
A snapshot of the block device equals a disk that was switched off, and a cut-off region on such disks must take writes, so no fix can cover that.
Requiring one connected peer in a region of one replica was tried and undone: it ends the reads that W4 promises for a replica without a peer, on which six scenarios rely.

**Cost.** A moved directory needs a ready peer or all members at its first start.

**Test.** `test_copied_data_directories_are_no_regional_majority` in `tools/regressions/membership/test_readiness.py`.
