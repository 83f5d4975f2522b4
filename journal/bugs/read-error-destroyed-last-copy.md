# A temporary read error destroyed the last copy of entries

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** One block gave `EIO` for a second after the other disk was replaced, and its puts stayed lost. A few seconds of `EIO` on all replicas during an audit destroyed every entry.

**Cause.** A read error counted as a corrupt copy, and the repair removed the file.

**Fix.** A replica that can read no log file neither repairs nor denies a copy. Otherwise the loss is declared, so that its origin continues, but the replaced file is quarantined and read again. Entries that become readable are recovered like those of a restored disk.

**Failed attempt.** The first version probed any file of the log directory. With errors only in the segments, the successors were declared lost too, and the memory did not return. `test_memory_returns_after_read_errors_in_all_segments` covers that.

**Cost.** The file holds dead content, so it stays for at most a quarter of the erasure deadline, and delays the confirmation of a requested purge until the losses are accepted.

**Test.** `test_entry_returns_after_temporary_read_error` in `tools/regressions/repair/test_last_copy.py`, and `test_temporary_io_errors_on_all_replicas_lose_no_memory` in `tools/regressions/repair/test_damage_handling.py`.
