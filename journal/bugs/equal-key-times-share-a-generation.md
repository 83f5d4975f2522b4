# Two keys with one time shared a generation

**Found by** independent testers, which are models, on real processes.

**Symptom.** A put and a delete had keys from one `Recall-Time`. The delete got 200, but an update in its batch or on another replica revived the memory. An erase or a delete by filter with that time had no effect.

**Cause.** A generation is only a timestamp, so an update of the put had a greater version than the delete.

**Fix.** A replica refuses such a key with `invalid_timestamp`, and suggests a later time (`WriteTiming::exclude_timestamp`).

**Open.** Two replicas can each accept one of the keys. Neither can refuse, because each sees what it would see without the other request (W4). No store can tell which request the caller meant to be later, since both orders give the same two requests.
A store could keep an update from changing the winner, so this is not impossible. Three ways were examined in the code, and none was built:

- A hash of the request in the generation makes a repeat after the upgrade undo the updates of its first attempt.
- A rule that a delete beats its whole generation changes stored memories, because a batch can delete an id and put it again at one time. Replicas of 0.3.0 would also derive another state.
- A delete could be stored 1 ns above its time, with its time as the revision. That order is right on 0.3.0 too. But conflict reports, repairs and exported deletions all take a delete's generation for its time, so this would change every delete for a case that needs two keys with one nanosecond.

No fix exists for the entries of release 0.3.0. They are the same three entries after the upgrade, and must give the same answers. For new entries, a replica of 0.3.0 must derive the same state, so only the delete's version can change.
That version must be above every update of a put 1 ns earlier, below a put 1 ns later, and not between a put with its time and that put's updates. Only two ranges remain, and both were traced through the code:

- In the next generation, below its put. A client whose token is ahead of its clock makes its next key 1 ns later, so an ordinary delete and put would share a generation. The delete's creation then either lowers the put's, which `is_repair_generation` takes for a repair, or makes the put's time invalid.
- In its own generation, below the put. The revision is the entry's timestamp, so every delete's receipt, token and trace would have a time below its key. A batch that puts and then deletes an id cannot use it.

That argument does not exclude a new format that starts once all members are upgraded, which was not tried.

**No bug.** An erase that overlaps a put with the same time can leave that memory. The two calls are concurrent, and this is the result of the erase followed by the put. C2 covers only what the replica held when the erase arrived, and then the erase is refused.

**Cost.** A retry is refused if its time equals another request's to the nanosecond.

**Tests.** `test_key_with_the_time_of_another_request_is_refused` in `tools/regressions/writes/test_late_writes.py`.
