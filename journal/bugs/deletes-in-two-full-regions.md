# Deletes in two full regions blocked all writes after a heal

- **Found by:** An independent tester, which is a model, in a test of the fixes for full disks.
- **Symptom:** In one of four runs, three replicas stayed `catching_up` and the fourth answered `no_peer`. Freeing one region at a time recovered the cluster.
- **Cause:** The first replica that applied a part of its backlog into freed space made the others stale (R5). A stale replica was no second copy, so the ready one could neither delete nor compact, and nothing else could free a disk.
- **Fix:** A stale replica with a full disk tells each peer whose writes it still applies that its copies count. That is as durable as before, because a ready copy can become stale just after its confirmation. If no peer is current, compaction needs one second copy of each superseder.
  Returning the stale replicas to service was rejected, because they would serve deleted memories.
- **Cost:** One field in a heartbeat. If all replicas restart in that state, none can finish its catch-up, and the runbook frees one region at a time.
- **Remains:** In a second tester's two runs, all 780 deletes passed, but the second region stayed `catching_up`, also after a restart. The deletes that would free it follow the first region's backlog in one origin, and the compacted entries of that backlog alone exceed its free reserve.
  A fix would have to apply an origin's entries out of order, which no watermark can express, or let a stale replica take deletes. Neither was attempted.
  Refilling one replica failed too, because it filled again while its full peer ran. With both stopped first, the refills succeeded, so the runbook now says that.
- **Test:** `deletes_free_a_full_region_after_a_heal_with_another_full_one` in the simulator's `full_disks.rs`. For the remainder, `test_deletes_free_both_full_regions_after_a_heal` in `tools/regressions/resources/test_disk_exhaustion.py` is expected to fail.
