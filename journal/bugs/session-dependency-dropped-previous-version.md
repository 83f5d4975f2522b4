# A repair drops an intact previous version because of a session's dependency

**Found by** the simulator, in seed 2018600648 on 604538aa (S7). It is open.

**How it shows.** Every copy of a put is corrupt. The loss is reported, but the memory is deleted, although its previous version is whole and within the history retention.

**Cause.** `read_previous_state` trusts no earlier version if the summaries of the rows have a dependency at or after the lost entry, because a compacted range may then hide a version in between. A summary also collects the dependencies of ordinary writes, with which a token omits its writes beyond 8 origins.
The checker accepts a dropped memory on any replica that has restarted, if some entry depends on the lost one. That hid the bug until a seed let a replica without a restart repair it.

**Why it is open.** The summary needs a second set, with only the dependencies of compacted ranges, which changes the format of the rows. A range also inherits the dependencies of its entries, so that would not be exact either. The error is on the safe side: no older version returns, and the loss names the memory.

**Test.** `a_repair_restores_the_previous_version_although_a_session_depends_on_the_lost_one` in the simulator is expected to fail. Its case without the dependency passes.
