# Drains on both sides of a partition split the cluster

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** Each side added two members and drained its original ones. After the heal, each side dialed only stopped replicas.

**Cause.** A drain checked the copies of its entries, but not whether the other side could find their holders.

**Fix.** One holder must be an initial member, or have been covered by a membership digest on which all members agreed.

**Cost.** That agreement is kept in RAM. If only added members would remain, a replica that has restarted while a member is unreachable cannot be drained until that member returns or is removed.

**Test.** `test_drains_on_both_sides_of_partition_keep_one_cluster`, and `a_drain_in_a_partition_keeps_a_member_that_the_other_side_knows` in the simulator.
