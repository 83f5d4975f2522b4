# A shard stayed unready while its activation was in a salvage file

**Found by** the simulator, in seeds 17105659 and 17111508 on 3dd7ccfd.

**How it showed.** After a split, the last copy of an older entry became unreadable, the other member's disk was wiped, and both restarted. Neither became ready again.

**Cause.** Recovery had moved the activation into a salvage file, behind the lost entry. [An earlier fix](repair-waited-for-sibling-shard.md) used that activation only in the search for a copy. Two other decisions need it too:

- A greeting tells an empty disk its shard only from the known plans. That disk's configuration still had the parent, so it never linked, and the search waited for its answer. The earlier test passed because a member of the sibling told it its shard. In the seed, all siblings that it knew had been removed.
- A read error counts as permanent only after a scan with a connected peer, or without any peer. The sibling's members counted as peers, and the only real one was unknown, because its addition was salvaged too.

**Fix.** The protocol now applies each salvaged activation of a split that the stored shard proves to have finished. So it detaches the sibling's members and names each receiver's shard, and the search has lost its special case.
A member whose removal is salvaged no longer makes a replica count as isolated either. That hang needs no split.

**Tests.** `a_salvaged_activation_tells_an_empty_disk_its_shard` and `a_read_error_becomes_permanent_if_the_removals_of_all_peers_are_salvaged` in the simulator.
