# An import kept the dates of an id's first line

**Found by** an independent tester, a model, on real processes.

**Symptom.** Of two lines for one id, the first won if only their dates differed.

**Cause.** A replica compares only the content, so it answered `unchanged`, even with `replaces`.

**Fix.** With `replaces`, a replica also compares the given dates. The command defers an unchanged line that has dates and follows another line of its id, and then sends it with `replaces`.

**Cost.** Two more requests for each such id.

**Open.** A line without an id is duplicated if a tool has rewritten `1.0` as `1`. Earlier releases stored different ids for the two notations, so no function of the line alone can merge them:
it would change one of these ids, and a repeated import of an unchanged file would duplicate its memories and revive the deleted ones. A lookup of the former id for each such line would work, and was not built.

**Test.** `tools/regressions/commands/test_import_lines.py`.
