# A memory shortage destroyed intact entries

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** Reads of the log failed with `ENOMEM` for 5 s on both replicas, during an audit. Afterwards none of 100 memories remained, although no stored byte had changed.

**Cause.** Every failed read counts as damage. A member that cannot read an entry answers that it has no intact copy, so the repair declared each entry lost and rewrote the segment without it.

**Fix.** The one function that makes blocking reads repeats a read that fails with `ENOMEM`. Non-blocking and direct reads already end in that function after any failure.
Another class of error in `StorageError::from_read` would not have sufficed: the repair, the salvage and the recovery each treat any `Err` as a missing copy.
A temporary `EIO` on every copy has [its own fix](read-error-destroyed-last-copy.md), because `EIO` can also be permanent, so a read cannot wait for its end.

**Cost.** A thread that reads waits as long as the shortage lasts, and logs a warning every 250 ms.

**Test.** `tools/regressions/resources/test_memory_shortage.py`.
