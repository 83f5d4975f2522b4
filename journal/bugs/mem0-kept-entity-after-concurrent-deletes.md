# Concurrent mem0 deletes left an entity's name stored

- **Symptom:** Two regions each deleted one of the last two memories that named an entity. The entity stayed stored without a link, also on a healthy cluster.
- **Cause:** Each region removed its own link, and its second read preceded the other's patch.
- **Fix:** The removal has an ETag, so one of them reads again and finds the last link. After ten lost races, or if the replica stays unavailable for that write, the patch is sent without one, because a link that stays would keep the name for good.
- **Cost:** A delete or update takes a round trip to the farthest member for each of its entities that has another link.
- **Open in a partition:** Each side must keep the name for its remaining link, and no client runs at the heal. Only a record for each link removes it then. That [was built, and rejected](../single-fault-answers.md#three-attempts-that-failed) for its cost.
  Splitting an entity only in a partition needs a delete that beats the other side's copy whatever their times, which only an import gives, and an erased assistant refuses imports.
- **Tests:** `test_concurrent_deletes_in_connected_regions_leave_no_stored_entity` in `tools/regressions/adapters/test_mem0_concurrency.py`. `test_deletes_in_a_partition_leave_no_stored_entity` is expected to fail.
