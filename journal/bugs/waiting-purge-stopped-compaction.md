# A waiting purge stopped all compaction

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** Full disks stayed full after every memory was erased, if an earlier purge lacked space for a copy of the index. After a torn write, a replica erased nothing while a member was down.

**Cause.** A purge was the only pass until it ended, and restarted at its first failed rewrite. A salvage file disabled the compaction worker.

**Fix.** A purge has stages of its own (`compaction/purge.rs`). After an obstacle of 1 s it runs a partial pass, which skips failed jobs, and lets normal passes run. A request or the purge interval starts it again.
Only a complete pass on a replica that has caught up and has no salvage file confirms it.

**Cost.** A delayed purge can rewrite the index more than once.

**Test.** `test_waiting_purge_does_not_stop_compaction` and `test_torn_write_does_not_stop_purges` in `tools/regressions`.
