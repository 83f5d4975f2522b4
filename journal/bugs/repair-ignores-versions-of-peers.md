# A repair deletes a previous version that its peers store

- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** One replica had purged the previous version, and wrote the successor of a lost put first. The memory was absent, although the other members had that version whole.
- **Cause:** `read_previous_state` reads only the local log.
- **Fix:** None.
- **Failed attempt:** Each member checked such a delete against its own log, and restored the previous version if it had that. The test passed, but another tester showed that `restore replica` then served a version again whose purge all members had confirmed. An old disk would do the same, so the change was withdrawn. A fix must ask the peers before it writes the successor.
- **Test:** `test_repair_keeps_previous_version_that_peers_store` in `tools/regressions/repair/test_loss_runbook.py`. Its purged case is expected to fail.
