# `cluster up` served an empty cluster after a killed restore

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** SIGHUP ended `restore cluster`. `cluster up` then created and served a new, empty cluster in that directory.

**Cause.** A restore writes its configuration last, and `cluster up` creates a cluster wherever it finds none.

**Fix.** The creation of a cluster refuses a directory that has `restore.partial`. Catching SIGHUP would not cover SIGKILL, and would end a restore under `nohup`.

**Cost.** None.

**Test.** `test_no_empty_cluster_replaces_a_killed_restore` in `tools/regressions/backup/test_restored_data_directories.py`.
