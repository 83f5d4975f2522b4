# Deletes in two full regions can block all writes after a heal

- **Found by:** An independent tester, which is a model, in a test of the fixes for full disks.
- **Symptom:** In one of four runs, three replicas stayed `catching_up` and the fourth answered `no_peer`. Freeing one region at a time recovered the cluster.
- **Cause:** Not diagnosed. By reading, brief progress on one replica leaves the others blocked in `update_staleness`.
- **Fix:** None yet.
- **Test:** None fails yet. The scenario for two regions in the simulator's `full_disks.rs` failed with single deletes, and its author narrowed it to one erase. The tester judged that weaker, so the variant with single deletes must be restored.
