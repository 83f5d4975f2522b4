# The unexplained seeds with splits and dropped tombstones

[The horizon](tombstone-horizon.md#verification) and [the split](shard-split.md#results) each left failed seeds without a cause, and had not recorded their numbers.
So new seeds ran on the current code, and the split's range ran again on its old commit. No failure was a revived deleted memory, another shard's data, or a write that was lost while a usable copy existed.
One repair restored a version that was too old.

## Runs

| Commit | First seed | Seeds | Failures |
|---|---:|---:|---|
| 46162453 (old) | 1,016,100,000 | 2,200 | 3 C1, 2 R1, 2 R3, 1 M1 |
| 458426d0 | 1,016,700,000 | 4,000 | 2 S7 |
| 458426d0 | 1,000,700,000 | 3,000 | 1 S7, 1 C5 |
| 458426d0 | 16,700,000 | 3,000 | None |
| 458426d0 with the fixes of C5 and S7 | 1,008,710,000 | 1,500 | None |
| 458426d0 with the fixes of C5 and S7 | 1,016,710,000 | 1,200 | 2 P1 |
| e7cf76b0 | 1,016,720,000 | 5,000 | None |
| e7cf76b0 | 1,000,720,000 | 2,500 | None |
| e7cf76b0 | 1,008,720,000 | 2,500 | 1 E3 |
| e7cf76b0 with the fix of P1 | 1,016,730,000 | 4,000 | 1 S7, 1 E1 |

## Causes

| Failure | Seeds | At fault | Evidence |
|---|---|---|---|
| C5: a delete and a put "are not concurrent" | 1000700091 | Product | The writer had dropped the tombstone, and the reporter had not. |
| S7: a reported loss "has a copy" | 1016702069, 1016703842, 1000701877 | Fault model | The simulated operator wiped an obsolete disk that had the last intact copy. The report was right. |
| R3: a node is not ready, or not running | 1016100240, 1016101782 | Fault model | The simulator refused that wipe, and restarted the obsolete node for 60 s. |
| P1: a node stores the other child | 1016710200, 1016710527 | Simulated operator | Each node failed at its first start, with the configured shard `s1` and the initial shard `s`. |
| E3: a new member stops serving | 1008722290 | Checker | It had copied an old disk, and then received a checkpoint from before its addition without that checkpoint's cut. |
| S7: a repair has another state than the previous one | 1016731666 | Product, [fixed](bugs/repair-of-two-lost-versions.md) | A put and its update were lost together. Their replica had removed the version before them, and still stored an older one. |
| E1: a compacted range is "rewritten wrongly" | 1016731955 | Checker | The range had the same dependencies as in earlier, accepted rewrites. Its superseding delete had since been declared lost, and no longer counted in the model. |
| R1: a log is above its watermark | 1016100687, 1016101018 | Checker, corrected earlier | The one extra entry was a checkpoint, appended just before the check. |
| C1: a trace lacks its delete | 1016100934, 1016101282, 1016101613 | Checker, corrected earlier | Each run corrupted the last copy of an entry, and a repair then dropped a delete below the horizon. |
| M1: a drain is not acknowledged | 1016101550 | Product, fixed earlier | One old disk made a whole shard obsolete, because the horizon was applied only after the admission. |

**C5.** A put names what its replica stores, so it cannot name a dropped delete. A report now omits a delete that is below the horizon at the put's timestamp, and in that horizon's cut.
Every member held such a delete a retention before the put, so this hides no real conflict, and the checker is unchanged. Using the reporter's latest horizon instead would hide the conflict with an old put that returns late.
The false report remains while the reporter has the put and lacks that checkpoint. The first scenario passed without the fix: a list examines only what the writer's replica may have lacked, and starving the merge worker does not stop a drop.
`a_delete_that_the_writer_has_dropped_is_not_reported_as_lost` starves the compaction and reads a trace, and fails without the fix.

**S7 and R3.** The fault model promises one usable copy of each replicated write, and an obsolete disk supplies nothing. Two checks overlooked that:

- An old log could replace the disk with the last usable copy, if the old log stored that write too.
- A fault could destroy the last usable copy as "unacknowledged", if the second copy was on a disk that might be obsolete.

Both faults are now refused, as a wipe in that state always was. A forced wipe also tells S7 what it destroys. No checker accepts more, but these seeds no longer restore a log over a last copy. The seeds without dropped tombstones still do.
For users the limit is real: a write whose only intact copy is on an obsolete disk is reported as lost, and only a backup of that disk recovers it.

**P1.** The simulator added a member through a coordinator on an old disk, which still served `s`, and gave it the coordinator's configuration for `s1`. `cluster add` takes both from one argument.
The product refused the addition in one seed, and had not answered it in the other. The simulator now uses the configured shard, and both seeds pass with only that change.

**E3.** The promise lets a new member refuse requests until it holds what its entries depend on, and a checkpoint depends on its cut. The checker knew only the dependencies of compacted ranges.
It now also accepts a missing cut, but only for a checkpoint that was written before that node existed.

**S7 after two lost versions.** `keep_previous_headers` keeps only the header of the state directly before the winner. If that state is lost too, nothing shows that a removed version lay above the older one.
`a_repair_of_two_lost_versions_restores_no_older_version` reproduces it without splits or dropped tombstones. [The fix](bugs/repair-of-two-lost-versions.md) keeps one header above each whole version.

**E1.** A range may now also depend on a superseder that was declared lost after its entry was removed. A first removal still cannot rely on a lost entry. R1 uses the same test, so this may also be the unexplained R1 below.

These messages of the horizon's table did not recur, so their causes remain unconfirmed: a compacted range that reuses a sequence (R1), the two of E1, the drain of a member that never linked (M1), and T3.
The R1 and E1 failures involved lost entries or an obsolete disk, so the gap in the fault model may explain them.

## An old disk that makes current ones obsolete

A disk stores an announced horizon, and still admits a peer with a lower clean time if the peer's `max_time` reaches that horizon. That is meant for a member which lowered its time while the announcement was on its way.
But a snapshot from just after a lowering looks the same. If it links after the horizon is logged and before that record arrives, the current disk takes its clean time, and is then obsolete.
`an_old_disk_that_links_during_a_checkpoint_makes_no_current_disk_obsolete` reproduced it.

`test_a_cluster_without_a_current_disk_is_restored_from_a_stale_backup` checks the recovery on real processes, with one shard. It makes all disks obsolete by deleting their `.clean` markers.

[A vote on each horizon](horizon-agreement.md) has fixed this.

## Four later failures

Two runs of 10,000 seeds each on e09402b, from 16,800,000 and 1,016,800,000, were stopped after 330 s, with four failures. Seed 8000041 had failed once, on a commit that was later rebased, and failed again when that commit was rebuilt.

| Seed | Message | At fault | Cause |
|---|---|---|---|
| 16803595 | R3: a node is not ready | [Product](bugs/salvaged-removal-after-zeros.md) | Zeros in a corrupt entry hid a member's removal in the salvage file. |
| 16801238 | S3: `token_part_required` | Simulated client | Its parts exceeded 6 kB, so it sent a placeholder. The bundled clients then repeat the request with that part, and now it does too. |
| 1016804574 | E1: a node serves without an entry | Checker | An illegible delete was lost after all members had removed the add below it. The model expected that add to return, while the memory rightly stayed deleted. |
| 1016807926 | S7: a lost range "has a copy" | Checker | A member of the sibling shard rewrote its own copy of that range, which the checker counted as a copy in the shard that had lost it. |
| 8000041 | W5: 12,000 unflushed bytes | Checker | A replica with a full backlog applied 17 repeats of member changes, which W5 exempts. The bound now grows by exactly the member changes that have passed the current backlog. |

The model now gives up a version with its lost superseder only if no member stores its header. If one does, all must serve it as before.

The planted bugs ran on the same commit, and 106 of 107 were caught. The patch `latest-add-attempt-wins` changed the encoding of an add's revision, which the new `Version::to_timestamp` decodes, so C6 failed before C1 could. It now changes both, and C1 catches it.

## Three planted bugs that random seeds miss

Each was missed by 200 further seeds, because another rule usually hides it. They now have scenarios.

| Planted bug | What hid it | What catches it |
|---|---|---|
| `clean-time-not-lowered` | No checkpoint is logged while any member stores the old version, so only a copy of a disk could revive it. | A new check of E5 at each append: no disk stores a version below a delete that its clean time covers. The scenario returns a snapshot with the only copy of an update. |
| `drop-before-merge` | Each purge merges all runs, and two run in every retention. | A disk with space for small merges only. The merge of the later runs then omits the delete, and a get finds the row of the removed put (S6). |
| `run-before-drop-accepted` | The scrub replaced the old run before the scenario read from it. | A checked get as soon as the replica is ready (S6). |

## The search after those fixes

The seeds ran in consecutive blocks of 1,000 at the lowest CPU priority, and each block took the newest build. The machine was busy, so eight threads ran about 6 to 16 seeds a second.

| Commit | Splits | Failures | Tombstones with old disks, wipes, restores and splits | Failures |
|---|---|---|---|---|
| c57d39a7 | 8,000 from 16,910,000, stopped after at least 2,691 | 16912691 | 1,500 from 1,016,900,000, and an unfinished run from 1,016,910,000 | None |
| dc90d7b4 | 1,000 from 16,920,000 | 16920904 | 1,000 from 1,016,920,000 | None |
| 8dc7bf00 | 3,000 from 16,921,000 | 16921213, 16922825, 16922888 | 3,000 from 1,016,921,000 | None |
| 8dc7bf00 with the fix for salvaged activations | 1,000 from 16,924,000 | None | 1,000 from 1,016,924,000 | None |
| 54063446 | 3,000 from 16,925,000 | 16927193 | 5,000 from 1,016,925,000 | None |
| a4c606cb, which is 2ca461fb before its last rebase | 12,000 from 16,928,000 | 16938954 | 10,000 from 1,016,930,000 | None |

So 20,000 consecutive seeds with tombstones passed, of which 10,000 ran on the last build. **The splits missed that goal:** their longest series has 11,760 seeds.

| Seeds | Message | At fault | Cause |
|---|---|---|---|
| 16912691 | S7: a repair restored an older version | [Product](bugs/repair-of-two-lost-versions.md) | A corrupt previous version that a peer had compacted counted as lost. |
| 16920904, 16921213, 16922888 | R3: a node is not ready | [Product](bugs/repair-waited-for-sibling-shard.md) | The activation was in a salvage file. The three logs show the same state, and only the scenario ran with the fix. |
| 16922825 | P1: a node stays detached | [Product](bugs/idle-cleanup-never-ended.md) | The cleanup waited for a flush that it had not requested. |
| 16927193 | P1: a node keeps a foreign entry | [Product](bugs/cleanup-skipped-returned-segment.md) | A replaced segment returned after a power loss. |
| 16938954 | I2: only another shard holds an entry | Checker | After the activation, a member wrote an add of its own child, lost power 8 ms later, and was removed as unreachable. Only a member of the sibling received that entry, so that attempt had no second copy. |

I2 accepts such an entry if its disk was destroyed, but not if its origin was removed. It should require only the entries that a replica wrote for its sibling's range, since W1 covers the acknowledged ones. [A narrower exemption](checker-changes-review.md#i2-and-a-removed-origin) has corrected it.

## 40,000 seeds on one commit

On 3dd7ccfd, 20,000 seeds from 17,100,000 (splits) and 20,000 from 1,017,100,000 (splits and dropped tombstones) ran to their end, in about ten minutes. Four failed, so neither series is clean. No checker found a revived memory or a wrong ranking.
[The seeds of the release](release-seeds.md) has their causes.

| Seed | Message | What its log shows |
|---|---|---|
| 17105659, 17111508 | R3: a node is not ready after 60 s | The last copy of an entry became unreadable, the other member's disk was wiped, and both restarted. Both then wait for a connection to all members. |
| 17116014 | S3: a node reports a lost write | A bit flip destroyed the origin's copy of an unacknowledged write. A peer appended an intact copy 0.1 s before the origin declared that entry lost. |
| 1017115834 | M1: a drain is not acknowledged after 60 s | Each attempt is refused, because the split of the shard is unfinished. |

All 119 planted bugs were caught on 4d895c91. The one that was added afterwards was caught on its own.
