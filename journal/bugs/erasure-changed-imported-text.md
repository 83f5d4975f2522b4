# An erasure changed the text of a concurrently imported memory

**Found by** an independent tester, a model, on real processes.

**Symptom.** Three cut-off regions each imported and patched one id. A purge on a replica that lacked the last patch changed the text and the ETag on all others.

**Cause.** The entry with the greatest version supplies the fields that no update wrote. A merging update had the present as its timestamp, so it overtook updates that it had not read.

**Fix.** It gets the timestamp of its base plus 1 ns, as that of a late put does.

**Open.** An update of one import's embedding protects that text, while the metadata can come from another import. The reports [follow that](protected-import-text-misreported.md). Choosing one import for all fields would select entries that 0.3.0 has compacted.
An update of an added memory's embedding does not protect its text from an import with `replaces`. That protection would misorder the embedding updates of all added memories during the upgrade. Neither change was built.
The text of an add mixes with an import [in the same way](added-text-misreported-against-import.md).

**Cost.** The timestamp of a merging update no longer shows when the purge ran.

**Test.** `test_erasure_keeps_text_of_concurrently_imported_memory` in `tools/regressions/test_concurrent_creation.py`.
