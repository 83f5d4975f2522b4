# Replicas differed after an old entry was lost with all its rows

**Found by** an independent tester, a model, on real processes.

**How it showed.** One replica had replaced the previous version of a memory by a skip. After every copy and row of the current version was corrupted, that replica lacked the memory, and the others served the previous version.

**Cause.** A loss without a row has no successor, and replication never fetches a sequence that a skip covers.

**Fix.** A replica whose skips may depend on the lost write asks all members for their current versions of the memory that the corrupt bytes name. It logs a copy of each one that it has removed, under a new origin. Nothing is written if the replicas agree.

**Rejected.** A merging update after every such loss would hide a purged version from the check for bare winners, which reports that its superseder may have been a delete.

**Still open.** A loss without a legible name gives no memory to ask for. A fix would have to compare all memories of the replicas, as `audit --cluster` does, and was not attempted. A lost delete is not covered either, because the runbook has the operator repeat it.

**Cost.** Two rounds of requests for each such loss at each start.

**Test.** `test_replicas_agree_after_loss_behind_removed_version` in `tools/regressions/repair/test_lost_successor.py`. Its illegible case is expected to fail.
