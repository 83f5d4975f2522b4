# An interrupted catch-up served its old state after the heal

**Found by** an independent tester, a model, on real processes.

**How it showed.** A partition of over 10 s began during a catch-up. After the heal, the replica returned deleted memories throughout its replay, and no longer named unreached replicas.

**Cause.** A replica that counts as cut off must serve, and then dropped its target. So did one that was recovering from staleness (R5).

**Fix.** It keeps the unmet target, and refuses reads, updates and created keys, and fails `/readyz`, while a connected peer offers a part of it. It still takes the root key's other writes, and holds second copies.
The first version refused only reads, and a second tester used a revoked key.

A reviewer objected that it still served its old state during the partition. It now refuses reads and updates there too, and takes the other writes of all keys, as W4 requires.
It serves beside a ready peer without such a target, which has the same state. Otherwise a member that died with one unshipped entry would end the reads of a restarted replica for good. The target is dropped when all members lack it.

**Cost.** Such a replica serves no reads until the end of that replay, and a region of them none during the partition, unless an operator restarts one.

**Test.** The three scenarios `an_interrupted_catch_up_*` in the simulator's `readiness.rs`.
