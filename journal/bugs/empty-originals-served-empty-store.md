# Original members with new disks served an empty store

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** Both members of an old `[[members]]` list started on empty disks. They answered 404 until the added member that held the data had greeted them.
In the simulator's seed 8708270 on a001039, a restarted replica likewise declared a corrupt entry lost after 0.3 s, although two added members held it.

**Cause.** Contact with all listed members made a replica ready at once, and let it declare losses.

**Fix.** Each replica keeps the members that its list lacks in `replica.members`, beside its configuration, and starts with them. That covers both cases of the runbook: the file survives the data disk, or the configuration is copied again from the cluster's directory, whose lists the commands update.
A marker from `cluster init` for the first start was rejected. In the configuration directory, the runbook would copy it again. In the data directory, the documented mount or `data_directory` would hide it, and a new cluster would never become ready.

As a second defense, if all listed members are filling, readiness waits for 1 s from the start, and for up to 10 s while an accepted connection is in its handshake. A running member greets every 0.3 s. No replica declares an entry lost during that time.

**Remains.** If that file is lost or cannot be written, the list is old, and the added member is down or cut off, the files and the messages are those of the first start of a cluster, which must become ready.

**Cost.** A new cluster is ready after 1 s instead of at once.

**Test.** `new_disks_wait_for_the_greeting_of_a_member_that_they_do_not_list` and `no_entry_is_declared_lost_before_an_unlisted_member_can_greet` in the simulator. `test_new_disks_wait_for_paused_member_that_they_do_not_list` passes with the files, and is expected to fail without them.
