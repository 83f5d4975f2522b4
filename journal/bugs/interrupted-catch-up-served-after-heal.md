# An interrupted catch-up served its old state after the heal

**Found by** an independent tester, a model, on real processes.

**How it showed.** A partition of over 10 s began during a catch-up. After the heal, the replica returned deleted memories throughout its replay, and no longer named unreached replicas.

**Cause.** A replica that counts as cut off must serve, and then dropped its target. So did one that was recovering from staleness (R5).

**Fix.** It keeps the unmet target, and refuses reads, updates and created keys, and fails `/readyz`, while a connected peer offers a part of it. It still takes the root key's other writes, and holds second copies.
The first version refused only reads, and a second tester used a revoked key.

**Remains.** During the partition it serves what it has, and names the unreached replicas. It then holds all that a region holds which was cut off when this one stopped, and W4 promises reads there.

**Cost.** Such a replica serves no reads for the remainder of that replay.

**Test.** `an_interrupted_catch_up_refuses_reads_again_after_the_heal` in the simulator.
