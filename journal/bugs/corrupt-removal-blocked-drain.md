# A corrupt removal blocked its drain and every starting peer

**Found by** the simulator, in seed 21004383.

**Symptom.** A drained replica's removal was corrupted before it was shipped. The drain never ended, and a restarted peer stayed in `catching_up`.

**Cause.** A leaving replica never concluded that an entry has no copy, so it never wrote the removal again. The peer's target included that entry, and all members were in contact, so it expected a repair.

**Fix.** A leaving replica concludes that for the entries of its running origin. It still needs a refusal from every member, and no member that holds its removal links to it.

**Cost.** None.

**Test.** `a_drained_replica_writes_its_corrupt_removal_again` in the simulator.
