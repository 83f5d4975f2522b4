# A restore with deletions removed a live memory or returned an erased one

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** After a batch `[delete X, put X]` was repeated in another region, every second restore lacked X. After a heal, `export-deletions` omitted an earlier erase without a warning.

**Cause.** The copy of a delete had the timestamp of its batch and a random incarnation, which decided the tie with the put in the backup. The export considered only whether members were reachable, and not the lag.

**Fix.** A delete whose frame puts the memory again is exported 1 ns earlier. The incarnation of each copy directly follows the original's, so all other ties end as in the original cluster.
Both backup commands wait until their source holds what its peers held. They ask the peers for that, or else the source.
A second tester broke the first attempt twice: one high incarnation let a delete win a tie that it had lost, and peers with unreachable URLs caused only a warning.

**Cost.** The commands contact all members, and wait for the replay after a partition. Files that 0.3.0 exported must be exported again.

**Test.** `tools/regressions/backup/test_restored_deletions.py`.
