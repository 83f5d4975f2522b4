# A hand-over revived a memory that the old disk had put again

- **Found by:** 504 combinations of writes on both sides, each run through a plain partition and through `restore replica --hand-over`. Twenty results differed, all of them revivals.
- **How it showed:** A cut-off region put an existing id, and its disks became obsolete. The cluster deleted that id and dropped the tombstone. The hand-over then created the memory again, and did not name it.
- **Cause:** The command took every put below the horizon for a creation that only the old disk had, if the cluster stored nothing of that id.
- **Fix:** A second pass over the old backups finds the greatest version that the cluster has held too. If that was live and the cluster stores nothing, a delete was dropped, so the command keeps the memory deleted and names it.
  The time of that delete is lost. It may have preceded the put, but a named memory can be put again from the old disk, while a revival is silent.
- **The other twelve combinations:** The old disk had received no live version, so neither file has a trace of the delete. The command now lists each creation that precedes the horizon, as every import does, and restores nothing until `--unverified` says whether to create or omit them.
  Omitting them by default would lose acknowledged writes, most of which were never deleted.
- **Test:** `test_an_old_put_revives_no_memory_whose_delete_is_dropped`.
