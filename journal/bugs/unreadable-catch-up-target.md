# One corrupt entry stopped all writes while a member was down

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A restarted replica stayed in `catching_up`, and its only peer answered `no_peer`, until the third member returned.

**Cause.** The target included an entry that was corrupt on the peer, whose repair waited for the third member.

**Fix.** Heartbeats name the origins whose next entry the sender cannot read. If all holders say so and a member is unreachable, the replica becomes ready without that origin, and refuses reads as during a salvage.
A stale replica returns to service in the same way. A first version ended the refusal of reads when the stalled link was closed, which a tester found.
A timeout was rejected, because it cannot distinguish a corrupt entry from a slow link.

**Cost.** The replica refuses reads, updates and created keys until it has caught up, or the holder has been unreachable for 10 s.

**Related.** A corrupt entry of the holder's running origin also stopped the writes of created keys, which has [its own fix](corrupt-entry-blocked-own-origin.md).

**Test.** `test_corrupt_entry_does_not_keep_restarted_peer_out_of_service` in `tools/regressions/repair/test_damage_with_member_down.py`.
