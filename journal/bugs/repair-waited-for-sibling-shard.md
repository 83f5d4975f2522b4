# A repair waited forever for the members of the sibling shard

**Found by** the simulator, in three of 3,000 seeds with splits.

**How it showed.** After a split, every copy of an older entry was destroyed and the child's replicas restarted. None became ready again.

**Cause.** Recovery had moved the activation into a salvage file, behind the lost entry. The configuration still listed the parent's members, so the loss waited for the answers of replicas that never link.

**Fix.** A search for a copy omits the members that a salvaged activation assigns to another shard, as it omits salvaged removals. [A later fix](salvaged-activation-hid-shard.md) applies that activation in the protocol instead.

**Rejected.** Dropping a member whose hello names the sibling needs that sibling to be up. It would also let two empty disks of a child count as all members.

**Limit.** If the activation itself has no intact copy, the configuration must list only the child's members, as it does after `shard split --wait`.

**Test.** `a_loss_does_not_wait_for_the_sibling_if_the_activation_is_salvaged` in the simulator.
