# No replica becomes ready after the loss of a member's removal

**Found by** the simulator, in seed 1010602319 on 604538aa (R3). It is open.

**How it shows.** One unreadable sector had both entries that removed a member, and the only other disk was wiped. The survivor restarted itself for its repair, and both members then waited for the removed one.

**Cause.** A running replica writes a lost member change again from its memory. After a restart only the configuration remains, which still listed that member. The fault model avoids a restart with such a loss, but cannot prevent one that the replica decides.

**Why it is open.** No member can tell that replica from a member that is down and has the last copy, so the wait is required (S7). Only a second record of the removals, outside the log, would end it. `cluster remove` updates the configuration files, which the simulated operator does not.

**Test.** `a_loss_does_not_wait_for_a_member_whose_removal_is_lost` in the simulator is expected to fail. It also checks the remedy: the removed member starts on an empty disk.
