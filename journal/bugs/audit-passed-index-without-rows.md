# The cluster audit passed index records without rows

**Found by** an independent reviewer, which is a model, by reading release 0.3.0.

**Symptom.** With a name changed in an index file, the audit did not name the assistant that existed only in the index. No fault of the system has reached that state.

**Cause.** The digest visited only the assistants that have rows.

**Fix.** It also looks up a row for each name in the index. The index is ordered by name and the slices by hash, so one pass over the names covers 1/256 of the hashes.

**Cost.** One row lookup for each assistant, and up to 256 passes over the names, which the rate of the audit does not count.

**Test.** `tools/regressions/repair/test_index_without_rows.py`.
