# One corrupt entry stopped the writes of created keys while a member was down

**Found by** an independent tester, a model, on real processes.

**How it showed.** The writer's only peer lacked the entry, and so refused created keys. The writer's own writes got no second copy.

**Cause.** An origin replicates in order, so no later entry could pass the corrupt one.

**Fix.** After 5 s in that state, the writer flushes its rows and restarts itself, which gives it a new origin.

**Cost.** One restart.

**Still open.** A segment with a corrupt key or member change causes no restart, because the new process would lack that change and refuse all writes. The case `is_key_corrupt` of the test reproduces the outage, and is expected to fail.
A fix would log the change again from the key table before the restart, and let a start accept a corrupt entry that has an intact repeat. It was not attempted.

**Test.** `test_corrupt_entry_of_running_origin_does_not_stop_created_keys` in `tools/regressions/repair/test_damage_with_member_down.py`.
