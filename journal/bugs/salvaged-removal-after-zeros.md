# A repair waited forever for a removed member

**Found by** the simulator, in one of about 10,000 seeds with splits. It needs no split.

**How it showed.** After every copy of an entry was destroyed and the replicas had restarted, none became ready. They waited for a member that had been removed after that entry.

**Cause.** The corrupt entry had only zeros in its part of one sector, as a torn write does. So the removal that followed it in the salvage file did not count as synced, although `log/synced` listed it.

**Fix.** A member change in a salvage file also counts if the synced sequences include it.

**Test.** `a_loss_of_an_entry_with_zeros_does_not_wait_for_a_member_whose_removal_is_salvaged` in the simulator.
