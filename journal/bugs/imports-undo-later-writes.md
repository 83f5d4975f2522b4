# Imports undid later writes, or reported a wrong outcome

**Found by** independent testers, which are models, on real processes.

**Symptom.** An import with `replaces` undid a concurrent update of the embedding. A repeated import of the lines A, B, A stored B for a while. An `overwrite` that lost to a later put answered `replaced`.

**Cause.** An embedding ranks by its text first, and the import raised the text's revision. The command took `unchanged` for the first line as proof that this line had written the memory. The outcomes of `overwrite` ignored the receipts.

**Fix.** An update of the embedding raises the revision of an imported text above those of all other imports. Its own timestamp would undo a concurrent correction of the text. The first attempt used one constant, which gave two texts one ETag. The command defers the replacement of a version that it found stored to the end of its input. A put that had no effect has the outcome `different`, which older clients can parse.

A replacing import was also refused if its metadata exceeded 64 KiB, because it had the limit of an update. It now has that of an import.

**Cost.** Deferred lines take space in `TMPDIR`, and so does the history of an import with `--overwrite`.

**Tests.** `tools/regressions/commands/test_import_order.py`, and `imports.rs` among the scenarios of the simulator.
