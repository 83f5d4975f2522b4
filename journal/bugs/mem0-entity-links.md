# Concurrent mem0 adds lost links to their entities

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** Of two concurrent adds that named one entity, only one was linked to it, so the other got no ranking boost.
- **Cause:** mem0 appends to the list `linked_memory_ids` that it has read, and the adapter stored that list as one metadata key.
- **Fix:** Each appended link is a key of its own, and patches of different keys merge. Reads put them back into the list. A precondition was rejected, because it is local to a replica.
- **Cost:** An entity holds about 1,400 links instead of 1,600, and clients of 0.3.0 ignore the new links.
- **Open:** To remove a link, mem0 passes a new `dict` that does not show what it has read, or deletes the entity. Either can drop the link of a concurrent add.
- **Test:** The last two tests of `tools/regressions/test_mem0_concurrency.py`, of which the second is expected to fail.
