# A delete by filter or an export missed writes early in a partition

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** In the first seconds of a silent partition, LangChain's `delete(filter=...)` returned `True` and left a match. An export omitted that document without a warning.
- **Cause:** Both trusted `unreached_replicas`, which follows the failure detector.
- **Fix:** The LangChain store asks all members for their watermarks, waits for them, and returns `False` if one has not answered.
- **Failed attempt:** The first version raised if that wait timed out, so it deleted nothing during a long backlog. A second tester found that.
- **Cost:** That call takes at least 250 ms, and up to the client's timeout during a backlog, and returns `False` while a member runs 0.3.0.
- **Open:** `export`, `delete --filter` and the API still trust the detector. No fix was built for them.
- **Test:** The last two tests of `tools/regressions/test_connector_reads.py`, of which the last is expected to fail, and `test_langchain_backlog.py`.
