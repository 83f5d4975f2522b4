# An erasure changed the text of a concurrently imported memory

**Found by** an independent tester, a model, on real processes.

**Symptom.** Three cut-off regions each imported and patched one id. A purge on a replica that lacked the last patch changed the text and the ETag on all others.

**Cause.** The entry with the greatest version supplies the fields that no update wrote. A merging update had the present as its timestamp, so it overtook updates that it had not read.

**Fix.** It gets the timestamp of its base plus 1 ns, as that of a late put does.

**Open.** An update of one import's embedding protects that text, while the metadata can come from another import. The reports [follow that](protected-import-text-misreported.md). Choosing one import for all fields would select entries that 0.3.0 has compacted.
An update of an added memory's embedding does not protect its text from an import with `replaces`. That protection would misorder the embedding updates of all added memories during the upgrade. Neither change was built.
The text of an add mixes with an import [in the same way](added-text-misreported-against-import.md).

**Cost.** The timestamp of a merging update no longer shows when the purge ran.

**Test.** `test_erasure_keeps_text_of_concurrently_imported_memory` in `tools/regressions/writes/test_concurrent_creation.py`.

**Refusals that were considered later.** Neither was built.

- Refusing an import that creates an id while two members are unreachable ends the mixture in a noticed partition. It also refuses every import of a cut-off region, which an [earlier attempt](import-id-depended-on-notation.md) had to undo.
- Refusing an update of only the embedding until all members hold the memory's creation would stop the usual flow of an add followed by its embedding in every cut-off region.

Since replicas of different releases no longer link, the objections about an upgrade have lapsed. The next thing to try is that such an update raises the metadata and `created_at` with the text, for adds too. The conflict rules and both checkers know raised positions only for the text, so that belongs with a change of those rules.
Adds [no longer mix](../import-generations.md). For two imports, raising the metadata [was built](../single-fault-answers.md), and misreported it.
