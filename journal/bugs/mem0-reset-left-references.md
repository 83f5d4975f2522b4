# mem0's `reset` left the references of a concurrent add

- **Found by:** An independent tester, which is a model, by reading the code. A test then reproduced it.
- **Symptom:** `reset` erased a memory that was added meanwhile, but its locator and its ties to agents and runs stayed, with the user's id.
- **Cause:** The last pass of `reset` erased only memories. The first could also list the references before they had reached its replica.
- **Fix:** `reset` waits for all members before it lists the references. For each partition that it erases after that, it deletes the references at the time of that erase, as `erase_user` does.
- **Cost:** One more wait for all members, which takes at least 250 ms, and another after a concurrent add.
- **Test:** `test_mem0_reset_removes_the_references_of_an_add_that_it_erases` in `clients/python/tests/test_adapter_faults.py`.
