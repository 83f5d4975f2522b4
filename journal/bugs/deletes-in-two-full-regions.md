# Deletes in two full regions can block all writes after a heal

- **Found by:** An independent tester, which is a model, in a test of the fixes for full disks.
- **Symptom:** In one of four runs, three replicas stayed `catching_up` and the fourth answered `no_peer`. Freeing one region at a time recovered the cluster.
- **Cause:** Not diagnosed. By reading, brief progress on one replica leaves the others blocked in `update_staleness`.
- **Fix:** None yet.
- **Test:** `deletes_free_a_full_region_after_a_heal_with_another_full_one` in the simulator's `full_disks.rs`, which is expected to fail. Its author had first narrowed it to one erase, which two reviewers rejected as weaker.
