# A lost delete made its data readable, and a lost revocation its key valid

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After every copy of an unflushed removal was corrupted, reads returned the memory and the key was accepted, although the list of losses named the removal.

**Cause.** A loss without a row has no successor, and nothing used its legible name.

**Fix.** Reads and updates of that assistant are refused until the loss is accepted. The record of a lost revocation revokes its key, or refuses all created keys if it names none. One wrong byte is corrected from the checksum, each legible removal among corrupt entries is a loss of its own, and a replica adds a name that a peer's record lacks.

**Rejected.** Repeating an unverified delete could erase another memory or a whole assistant. Refusing all reads after a loss without a name would let one sector stop every tenant.

**Still open.** A removal whose header is illegible on every member is undone. A reviewer, a model, objected that the guarantees listed this as a limit, and was right: refusing all reads and created keys after any loss without a name would keep the promise.
That was not built, because such losses also follow a single unreadable sector or a forced removal, and each would stop the cluster until an operator acts. A narrower fix needs a second record of each unflushed removal outside its segment.
`test_memory_stays_unreadable_after_illegible_loss_of_its_delete` in `tools/regressions/repair/test_loss_handling.py` is expected to fail.

**Cost.** An assistant's reads stop until an operator acts. If only a peer can read the name, a replica serves until that peer's record arrives.

**Test.** `test_memory_stays_unreadable_after_its_removal_is_lost` and `test_key_stays_invalid_after_its_revocation_is_lost` in `tools/regressions/repair/test_last_copy.py`.
