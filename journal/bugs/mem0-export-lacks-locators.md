# An export of mem0's data during use lacks locators

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** After the import, a search finds a memory that was added during the export, but `get`, `update` and `delete` by its id miss it.
- **Cause:** Each assistant comes from its own snapshot, and `locators` precedes `memories/`.
- **Fix:** The command records the exported locators in a temporary file, and derives each missing one from its memory.
- **Rejected:** The opposite order loses the locator of a memory that is deleted during the export. One snapshot for a collection needs all of it in `TMPDIR`, and a memory can still arrive on a replica before its locator.
  The adapter cannot look for an id without its locator, because no filter tests ids.
- **Cost:** The command knows the adapter's layout. A derived locator is outside the export's order and its assistant's snapshot. Each mem0 record takes a read and a write of that file.
- **Test:** The last two tests of `tools/regressions/adapters/test_adapter_data.py`.
