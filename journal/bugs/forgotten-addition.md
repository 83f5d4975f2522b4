# Members that lose an addition miss the new member's writes

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** A member was added while a third one was down, and became the second copy of a write. Both holders of the addition then lost their disks while the new member was down. Reads missed the write, without `unreached_replicas`.

**Cause.** Nothing on the remaining disks, or in their old configuration files, names the new member.

**Not fixed.** After the two losses, the replicas' state equals that of a cluster without the addition, so only an earlier rule could help: no new member is a second copy, or takes writes, until all members hold its addition.
That contradicts W4 for a cut-off region, and the survivor of a pair could never replace its dead peer, because the removal needs a second copy. An addition is as durable as any write (M1), and this case loses both its copies.
The commands also write each addition to the configuration files, which survive it.

**Cost.** None, because the product is unchanged.

**Test.** `test_read_does_not_silently_miss_write_of_forgotten_member` is expected to fail.
