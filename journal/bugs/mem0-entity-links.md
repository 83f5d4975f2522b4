# Concurrent mem0 adds lost links to their entities

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** Of two concurrent adds that named one entity, only one was linked to it, so the other got no ranking boost. A concurrent delete or update of another memory removed an add's link too.
- **Cause:** mem0 appends to the list `linked_memory_ids` that it has read, and the adapter stored that list as one metadata key.
- **Fix:** Each appended link is a key of its own, and patches of different keys merge. Reads put them back into the list. A precondition was rejected, because it is local to a replica.
  To remove a link, mem0 passes a new `dict` that does not show what it has read. A wrapper of that private method records the memory's id, and the store patches only that link. It deletes the entity only if a new read shows no other link.
- **Cost:** An entity holds about 1,400 links instead of 1,600, and clients of 0.3.0 ignore the new links.
- **Remained:** The delete of an entity with its last link won over a concurrent add's patch. Keeping such entities would leave words of deleted memories stored, and an add that puts the whole entity would drop other adds' links.
  Deleting it by a filter on its `updated_at`, which waits for all members, would only shorten the race to the patches in flight. One record for each link would end both races, but stores a vector for each link and changes which 500 entities a search finds. Neither was built.
- **Second fix:** A second tester found that concurrent deletes of all linked memories leave the entity without a link, because each sees another link. A removal now reads the entity again after its patch, and deletes it if no link is left. That cannot see a patch in another region, so every list and search of entities also omits and deletes those without a link. Waiting for all members before the second read was rejected: it adds 250 ms to each delete, and does not help in a partition.
- **Third fix:** Since [ETags are exact](../conditional-writes.md) between connected members, the link and the entity's delete both carry one. If the entity is gone, or two members are unreached after the link, the add also stores the link in a new entity record, whose name it embeds itself.
  That costs a round trip to the farthest member and one search for each link, and one record for each link that is added in a partition. mem0 takes the greatest boost of a memory, so a second record of one name does not count twice.
- **Test:** The tests of links in `tools/regressions/adapters/test_mem0_concurrency.py`. The last three cover the third fix. `list_links` now joins the records of one name.
