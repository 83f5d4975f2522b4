# A delete by filter never removed a match that was updated often

- **Found by:** An independent tester, which is a model, on the unreleased 0.5.0.
- **Symptom:** With 120 ms between two regions and one match that a client patched about 20 times a second, `recallstore delete --filter` was still running after 45 s. The Python client got `has_more`, on which LangChain loops too. Release 0.4.0 took 0.1 s.
- **Cause:** Every attempt first [waits for the members](early-partition-is-unreported.md). An update during that wait is later than the key, so a first attempt gets `invalid_timestamp`. The retry with the suggested time waited again, was outdated in the same way, and skipped the match.
- **Fix:** The replica keeps the refused attempt's wait for one second, under the time that it suggested. The retry with that time uses it once. The wait began after the caller's request did, so it covers the same writes. The command now takes one round trip to the members: 0.3 to 0.4 s where that is 0.3 s.
- **Rejected:** Letting any attempt reuse a recent wait, which would miss the writes of the last second before its call.
- **Related:** A dry run waited for the members, but dropped the result. During a backlog it counted 0 of 900 matches and named no member. It now names them as a delete does.
- **Test:** The last two tests of `tools/regressions/commands/test_filter_delete_command.py`.
