# A salvage file kept deleted content while a member was down

**Found by** an independent tester, a model, on real processes.

**How it showed.** After a torn write, the text of a later entry stayed in a salvage file although its memory was deleted and a purge was requested.

**Cause.** The file must stay until all members have answered, because only they can tell whether its entries were acknowledged. Nothing rewrote it.

**Fix.** A delayed purge has the file rewritten. An entry that the log supersedes becomes bare, and a corrupt one keeps only its legible header and names. Each frame keeps its offset, so the file's name still says where a torn write may start.
The simulator's E1 checker verifies these rewrites like those of segments. It requires no age of an entry that is outside the log.

A tester, a model, then found that a purge which began without a ready peer skipped the files. Its partial pass now waits for that peer.

**Still open.** A file with read errors is not rewritten, because the copy would lack sectors that may hold a last copy and become readable again. A delete or overwrite that waits in a salvage file itself removes nothing, because no second copy of it is known.

**Cost.** Each delayed purge reads the salvage files, and needs the space of a copy.

**Test.** `test_torn_write_does_not_stop_purges` and `test_purged_salvage_file_keeps_live_entries_and_names` in `tools/regressions/repair/test_damage_with_member_down.py`. The case `failing` of the former is expected to fail.
