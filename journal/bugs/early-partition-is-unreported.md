# A delete by filter or an export missed writes early in a partition

- **Found by:** An independent tester, which is a model, on the unreleased 0.4.0.
- **Symptom:** In the first seconds of a silent partition, LangChain's `delete(filter=...)` returned `True` and left a match. An export omitted that document without a warning.
- **Cause:** Both trusted `unreached_replicas`, which follows the failure detector.
- **Fix:** The LangChain store asks all members for their watermarks, waits for them, and returns `False` if one has not answered.
- **Failed attempt:** The first version raised if that wait timed out, so it deleted nothing during a long backlog. A second tester found that.
- **Cost:** That call takes at least 250 ms, and up to the client's timeout during a backlog, and returns `False` while a member runs 0.3.0.
- **Second fix:** `export`, `delete --filter` and the API still trusted the detector, so the wait moved into the replica (`http/member_sync.rs`), and the LangChain store lost its own. The replica asks each member for its watermark on the existing links, waits for up to 2 s until it holds those entries, and names the other members.
- **Rejected for it:** Asking while the request runs, and naming the members that are ahead afterwards. Under load every member is always ahead, and a warning does not delete the match. Deriving the same knowledge from heartbeats needs no new message, but takes two to five heartbeat intervals instead of one round trip.
- **Wrong guess:** A first attempt must be later than every match, so a wait before the plan seemed to starve it under continuous writes, and a lead for the suggested time was written. But the clients send the suggested time without `Recall-First-Attempt`, and such an attempt skips later matches. The lead was deleted. That was only half right, because [the skipped match then starved](filter-delete-starved-by-updates.md).
- **Cost of it:** One round trip to the farthest member for each delete by filter, and 2 s while a peer is silent or a backlog is arriving. A page of an export is only 4 MiB, so later pages reuse a wait for one second. A write in the second before an export can therefore still be missed, if the export moves to a replica that has just served another one.
- **Test:** The last three tests of `tools/regressions/adapters/test_connector_reads.py`, `test_delete_by_filter_covers_a_write_in_flight_from_another_region` in `test_late_writes.py`, and `test_langchain_backlog.py`.
