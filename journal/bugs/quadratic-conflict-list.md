# The conflict list of a busy memory did not end

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** With 8,000 updates that alternately replaced the metadata and patched a new key, a list of conflicts took 11 s of CPU. Traces and the conflict counter use the same code.

**Cause.** `find_conflicts` built the history of all writes again for each key that was ever patched.

**Fix.** The history of the whole metadata is built once. For each key, only the writes that refer to it are exchanged, and only they and the writes that they can have overridden are examined.

**Cost.** A change to what `find_loss` reads must keep `group_ids_by_position` complete.

**Test.** `test_conflict_list_is_cheap_for_memory_with_many_patched_keys` in `tools/regressions/resources/test_request_cpu_time.py`. The simulator compares the reports with its model.
