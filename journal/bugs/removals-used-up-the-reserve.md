# Removals used up the disk reserve

**Found by** independent testers, which are models, on real processes.

**Symptom.** On full disks, deletes of live or absent ids, or the merging updates of a purge, left no free byte. Nothing could then be compacted, deleted or revoked, and a start that had to derive rows exited.

**Cause.** Removals were admitted down to zero bytes, although they free space only through a flush and a rewrite.

**Fix.** `disk_space.rs` keeps a floor for those two, and gives each class of write a limit above it. A small quota of erases passes the floor, since a disk can reach it without dead data.
Removals that hide nothing have a quota while the peers are full, because a heartbeat has no byte count. The server repeats a recovery that lacks space.

**Limit.** Tombstones stay, so they alone can fill a disk.

**Cost.** A large deletion on full disks alternates with `compact`.

**Test.** `tools/regressions/resources/test_disk_exhaustion.py`.
