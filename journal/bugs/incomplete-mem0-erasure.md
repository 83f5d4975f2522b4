# mem0's `erase_user` and `reset` left memories or references

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A concurrent add stayed live without its locator. A `reset` in a partition did the same to the other side's memories. `erase_user` left the user's id in references that had not replicated yet.
- **Cause:** An add wrote its references only before its memory, and an erasure removed only what its replica could list.
- **Fix:** An add writes its references again afterwards. Both erasures get every member's watermark from `GET /v1/cluster`, and list only on a replica that covers them. `reset` needs all members, and erases the memories again at its end.
- **Failed attempt:** At first, a failure of the second write of the references made mem0 put the memory again, which undid a delete. That retry now writes only the references.
- **Open:** An add that overlaps `erase_user` can write its references after the erasure, although its memory was erased. No store can promise that the user's id is gone after such an overlap: the add's requests can be delayed until `erase_user` has returned, and then equal those of a new add, which must be stored. An add could remove its references when it finds its memory erased, but not after a crash or on a lagging replica, and a tie is shared with other memories. That was not built. `test_erased_concurrent_add_leaves_no_reference` in `tools/regressions/test_adapter_data.py` shows it.
- **Cost:** An add writes its references twice. `erase_user` takes at least 250 ms and `reset` 500 ms. `reset` fails while a member is unreachable or older than 0.4.0. A member's report grows with the number of origins.
- **Test:** `test_mem0_add_during_an_erasure_is_erased_or_readable` in `clients/python/tests/test_adapter_faults.py`, and the tests of `reset` and `erase_user` in `clients/python/tests/test_partitions.py`.

**Independent review.** The argument for an overlapping add shows that a whole add can survive, but not that references to an erased memory must. Dating the references no later than their memory, or removing them after the add, is left to try.
