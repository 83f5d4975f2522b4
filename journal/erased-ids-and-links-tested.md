# A test of erased ids, the stored index of conflicts, and links on the request loop

A model that had not written these mechanisms tested them on real processes, with its own scripts.

## Erased ids

Two regions of two replicas had a tombstone retention of 6 s. Random steps wrote, erased and repeated adds, puts and imports with both kinds of keys. Between them came kills, old snapshots, restored backups, deleted rows, index or disks, and partitions.
After each fault, every replica's lists, searches and sampled gets had to equal a sequential model. A planted extra memory was caught.

- Seventeen runs of about 100 s ended, with over 800 erases. No file had an erased id at most 36 s after the last step, apart from those that E5 exempts, which were not checked.
- Three further runs erased assistants before and during a split. No file of either child had an erased id 33 s later, and imports stayed refused.
- **An erased memory returned at a heal** in three more runs, and in one of the seventeen, where the model was changed to count it and continue. An add with an opaque key had been erased in one region, and repeated in the other.
  It is the [known limit](tombstone-horizon.md#the-two-limits) of two creations: a horizon took effect between the attempts, so the repeat had a greater generation than the erased header. The manual had named only lost updates, and a conflict report. Here there is none.
  `test_an_add_that_is_repeated_across_a_partition_undoes_no_erase` fails in this way, also on c88518b9, and passes if the horizon takes effect before the first attempt.
  It is not fixed. The attempts would have to merge across generations, which changes the order of versions.

## The index of conflicts

Each of 249 rounds made conflicts across a partition, and restarted replicas with a file that was deleted, empty, truncated, flipped, old or from another replica, or with an old disk. Every list equalled that of a replica that never restarted.
The first comparison was too strict: after a compaction, a name in `metadata_keys` can be null on one replica, as the API page says. The test then compared their number. Conflicts that age out were not tested.

## Links

Eleven kinds of costly requests arrived in bursts of up to 6,000 connections, whole, with delayed bodies or pipelined, and some during writes of up to 1.2 MB. No acknowledged write was lost.
[A burst could close a link](bugs/burst-of-searches-closed-a-link.md), which is fixed. The order of messages was checked only through the replicas' contents and logs.
