# A lack of file descriptors ended a replica

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** With half of the open-file limit in segments, idle connections without a key made the commit worker exit. A shortage of 0.5 s also ended the thread that shrinks the cache, so a later resize of the cgroup killed the replica.

**Cause.** Clients got half of the limit however many files were open, and any failed open was fatal. The memory thread opened `/proc/self/statm` for each check, and returned at the first failure.

**Fix.** Both listeners close connections while under an eighth of the descriptors are free, down to eight connections each. The storage repeats an open that fails with `EMFILE` or `ENFILE`. The memory thread keeps its file open, and keeps its limit if it cannot read a new one.

**Cost.** Three system calls for each accepted connection. A replica whose files alone exceed the limit exits after 60 s instead of at once.

**Test.** `tools/regressions/resources/test_file_descriptors.py`.
