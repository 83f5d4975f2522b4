# A hand-over failed in a cluster that had several shards before the split

- **Found by:** Following the rewritten runbook on real processes, with shard `s0` split instead of `s`.
- **Symptom:** `restore replica --hand-over` refused the backup of the old disk, because that was a directory. Its files did not help either: only one child's file came from the old disk, so a write of the other child could not be handed over.
- **Cause:** The only test split the shard `s`, whose replicas always give a single file. Any other replica is looked up in the shard map, which gossip keeps current and which lists it in one child. The other child was then copied from its own members.
- **Fix:** With `--allow-stale`, a single selected replica is the source of every shard that its disk holds. `--hand-over` takes a directory, and reads the file of the restored shard.
- **Rejected:** Writing a single file of the parent would have turned a backup of the whole cluster into a partial one, whenever the selected replica lags behind a split.
- **Cost:** A few status requests for such a backup.
- **Test:** `a_disk_from_before_a_split_hands_its_writes_over_in_a_cluster_with_several_shards`. With only the directory accepted, it lacks the memory `upper`.
