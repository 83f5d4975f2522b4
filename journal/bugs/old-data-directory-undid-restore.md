# An old data directory undid a restore

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** The files of a restored replica were copied over those of its host, which kept the old `data`. The erase that the restore should undo spread again, and a key from after the backup worked despite `--keys revoke`.

**Cause.** `restored_at` was only in `replica.toml` and in the handshake. Data files have only the cluster id, which a restore keeps.

**Fix.** The header of each data file mixes `restored_at` into the cluster id, so `serve` refuses any file of the earlier cluster.
The first attempt was a marker file in `log/`. A second tester defeated it by copying a restored directory that had already run over an old one, and a replica that lost the marker could not start.
Judging entries by their timestamps would have refused valid logs on hosts with slow clocks.

**Cost.** `replica.toml` has the new key `has_restore_marker`. Clusters that earlier releases restored have neither, and are not protected.

**Test.** `tools/regressions/backup/test_restored_data_directories.py`.
