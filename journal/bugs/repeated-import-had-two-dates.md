# A repeated import had two dates under one ETag

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** An import without dates reached two replicas that lacked each other's entry. Both served one ETag with different dates.
- **Cause:** Only an add with an opaque key recorded its default date in a revision.
- **Fix:** An import records it too. `replaces` also accepts the ETag of another attempt, because a hedge could otherwise make `recallstore import` skip a later line of that id.
- **Open:** The attempts of an import with `replaces` share their revisions, and differ in the default `updated_at`. Keeping the old date would hide the replacement from filters on it.
- **Cost:** 24 bytes in each import without dates. `If-Match` with the ETag of a later attempt gets 412 once the earlier one has arrived.
- **Test:** The tests about a repeated import in `tools/regressions/writes/test_concurrent_creation.py`. The one with `replaces` is expected to fail.
