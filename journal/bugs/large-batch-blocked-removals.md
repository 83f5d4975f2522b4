# A large batch near a full disk blocked revocations, deletes and erases

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** Two connected replicas with 62 MiB free each took one batch of 25 MB. Neither could apply the other's, and every later write got 504 until space was added.

**Cause.** A replica admitted content of any size if a peer had one byte beyond its reserve. Entries apply in order, so a frame that does not fit blocks its origin.

**Fix.** A heartbeat says how many bytes of entries the sender's disk takes, and a change by 1/8 is sent at once. A replica's unconfirmed content may use only its share of that space and of its own, since every member may send as much.

**Remains.** A backlog from a partition or a downtime can still exceed a disk, and so can a write in flight when another program takes the space. The runbook covers both. A peer of release 0.3.0 reports no size.

**Cost.** Near a full disk, a batch needs free space of its size times the number of members.

**Test.** `test_batches_that_no_peer_has_space_for_block_no_removal` in `tools/regressions/resources/test_disk_exhaustion.py`.
