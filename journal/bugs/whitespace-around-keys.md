# A space around a timestamped key made its repeat a second write

- **Found by:** An independent tester, which is a model, in a comparison of the framed protocol with HTTP/1.1.
- **Symptom:** `recallstore add --idempotency-key` with `KEY`, `KEY ` and ` KEY` stored three memories. Over HTTP/1.1 these are one key. 0.4.0 did the same over HTTP/2.
- **Cause:** hyper removes the whitespace around a header's value only for HTTP/1.1. The client ignored it too, and so treated the attempt as a safe repeat.
- **Fix:** `Headers` removes it for every protocol.
- **Cost:** Two comparisons for each header.
- **Test:** `protocols::whitespace_around_a_key_is_ignored_by_every_protocol` in `crates/cli/tests/cluster`.
