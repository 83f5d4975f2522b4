# An update passed the metadata limit

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** A `PUT` with `If-Match` stored 4 MB of metadata, made of spaces or of one repeated key.

**Cause.** An update may keep metadata that a merge has made larger than the limit. The check compared each value with the stored one, but not the total size.

**Fix.** Such metadata may exceed the stored size only by a space after each colon and comma, which common encoders add.

**Cost.** An update that indents oversized metadata, or escapes more of its keys, is refused.

**Test.** `test_update_cannot_exceed_metadata_limit` in `tools/regressions/resources/test_memory_bounds.py`.
