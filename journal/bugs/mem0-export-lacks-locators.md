# An export of mem0's data during use lacks locators

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** After the import, a search finds a memory that was added during the export, but `get`, `update` and `delete` by its id miss it.
- **Cause:** Each assistant comes from its own snapshot, and `locators` precedes `memories/`.
- **Open:** No fix was built. The opposite order loses the locator of a memory that is deleted during the export. One snapshot for a collection needs all of it in `TMPDIR`, and a memory can still arrive on a replica before its locator.
  An exact fix derives the locators from the memories, so the command would have to know the adapter's layout. The documented second export of the locators covers every memory that still exists.
- **Test:** `test_mem0_memory_that_is_added_during_export_is_addressable` in `tools/regressions/test_adapter_data.py`, which is expected to fail without the second export.
