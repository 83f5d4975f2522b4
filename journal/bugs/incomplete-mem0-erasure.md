# mem0's `erase_user` and `reset` left memories or references

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A concurrent add stayed live without its locator. A `reset` in a partition did the same to the other side's memories. `erase_user` left the user's id in references that had not replicated yet.
- **Cause:** An add wrote its references only before its memory, and an erasure removed only what its replica could list.
- **Fix:** An add writes its references again afterwards. Both erasures get every member's watermark from `GET /v1/cluster`, and list only on a replica that covers them. `reset` needs all members, and erases the memories again at its end.
- **Failed attempt:** At first, a failure of the second write of the references made mem0 put the memory again, which undid a delete. That retry now writes only the references.
- **Remainder:** The second write of the references could follow an `erase_user` that had erased their memory, which left the user's id. It now has the memory's time, and `erase_user` deletes the references at the time of its erase,
  so they are on the same side of the erase as the memory. The first write precedes the memory, so the erasure lists every reference that it must delete. Removing a tie after the add was rejected: a lagging replica would remove one that another region's memory needs.
  A `reset` erases only the partitions that it lists. So an add that finds its references removed and its memory live writes them once more, at the present time.
- **Limit:** An add whose memory is later than the erase is a new add, and is stored whole. If it fails, its first references stay, as after any failed add.
- **Cost:** An add writes its references twice, and a tie that loses to a concurrent add is reported as a conflict. An `erase_user` that runs for over an hour fails, and must be repeated. `erase_user` takes at least 250 ms and `reset` 500 ms. `reset` fails while a member is unreachable or older than 0.4.0. A member's report grows with the number of origins.
- **Test:** `test_mem0_add_during_an_erasure_is_erased_or_readable` and `test_mem0_references_exist_only_with_their_memory_after_an_erasure` in `clients/python/tests/test_adapter_faults.py`, and the tests of `reset` and `erase_user` in `clients/python/tests/test_partitions.py`.
