# An interrupted catch-up served its old state after the heal

**Found by** an independent tester, a model, on real processes.

**How it showed.** A partition of over 10 s began during a catch-up. After the heal, the replica returned deleted memories throughout its replay, and no longer named unreached replicas.

**Cause.** A replica that counts as cut off must serve, and then dropped its target. So did one that was recovering from staleness (R5).

**Fix.** It keeps the unmet target, and refuses reads, updates and created keys, and fails `/readyz`, while a connected peer offers a part of it. It still takes the root key's other writes, and holds second copies.
The first version refused only reads, and a second tester used a revoked key.

**Remains.** During the partition it serves what it has, and names the unreached replicas. Refusing reads there was tried and [undone](interrupted-catch-up-refuses-adapters.md), and no other fix is possible within W4.
The replica knows only the sequences that it lacks, so any memory may have been deleted. To return no deleted one, it must refuse every get, and every write whose answer depends on a stored memory, such as a conditional put.
W4 requires those writes in a cut-off region, and reads even without a peer. R4 covers only reachable peers, and S1 holds, because the response has the old watermark.
The argument depends on the reads that W4 promises. A replica that took only adds, unconditional puts and deletes there would return no deleted memory, at the cost of a weaker W4.

**Cost.** Such a replica serves no reads for the remainder of that replay. In a history on 12 replicas, one served from 12 s after the start of a one-way partition, and refused reads again for under 0.5 s after the heal. The independent checker flagged that under E3, which allows it for an unfinished catch-up.

**Test.** `an_interrupted_catch_up_refuses_reads_again_after_the_heal` in the simulator. The remainder is the second test of `tools/regressions/membership/test_interrupted_catch_up_writes.py`, which is expected to fail.
