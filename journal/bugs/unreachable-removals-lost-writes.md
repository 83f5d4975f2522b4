# Two removals with mode `unreachable` lost acknowledged writes

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A stopped replica was removed just as its region was cut off. It restarted, and was the second copy of its neighbor's writes. The removal of that neighbor then lost them.

**Cause.** The check assumed that both copies of a write are on present members.

**Fix.** A replica records which removals each peer has reported, and what the peer held at that moment. Mode `unreachable` requires that the report names every earlier removal without a drain, and that the replica holds those entries.

**Cost.** The record is in RAM. In a cluster with such an earlier removal, a replica that has restarted since a member died can remove it only with mode `force`. The operator of the black-box check does so after that refusal.

**Test.** `a_second_unreachable_member_is_removed_only_if_it_reported_the_first_removal` in the simulator, and `test_removal_of_unreachable_members_keeps_acknowledged_write`.
The latter had begun to pass without a fix: a start now waits for 10 s for silent members, and the test abandoned its write after 10 s. It now requires the write.
