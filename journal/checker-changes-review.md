# A second reading of the checks that accept more than in 0.4.0

A model that wrote none of these changes compared each with `docs/guarantees.md`. It read the code, and planted no bugs. It narrowed no check, so the gaps below remain.

| Change | As strict as the guarantees? | What it misses |
|---|---|---|
| The simulator's R5 checker takes the backlog of a replica without links from its status. | Yes. Such a replica is the last ready one of its region (W5). The threshold and the 50 s are unchanged, and the check never applied without a healthy peer. | A status that overstates the backlog would restart the 3 s once for each loss of all links. The checker trusted the heartbeat in the same way. |
| Its C5 checker accepts a winner whose generation has the timestamp of a removed erase. | The change is. An erase hides only earlier timestamps, and the winner must be the next write of the field. | Nothing new. The surrounding, older rule accepts any later winner once the next write is removed, although the guarantees only let such a report end. |
| The black-box checker attributes a write with an ETag to the origin in its new receipt, and one without such a receipt to any member. | No | It accepts any member as the arbiter, so it does not check C7. After a 504 it accepts a commit at any later time, which the guarantees allow, but it then has no process whose held entries bound that write (C2). It ignores the `Recall-Time` of refused, replayed and unknown writes with an ETag (C6). |
| `parse_token_timestamp` reads a part `AA~TIME~HASH` as zero. | Yes. The part names a put that the session has not seen, so it sets no minimum for a timestamp (C2). | Nothing that was checked before. This function does not check the wait that the part causes. |
| The conformance hooks substitute a real `token` in valid bodies, and accept the refusal `must end after its start`. | Almost. A schema can state neither a signature nor the order of two parameters. | The refusal is accepted without a comparison of `range_start` and `range_end`, so a valid range that got it would pass. `merged_reads.rs` tests a valid and an inverted range. |
| The load generator counts an unknown write whose cause is `invalid_timestamp` as a failure. | No | The outcome is right if a delayed first attempt is refused while its hedge is in doubt. But the generator does not know which attempt was refused, so it also accepts the refusal of a retry's valid time, which the section Retries forbids. The black-box checker tests that in `timestamps.py`. |
| `clients/typescript/tests/history.ts` lets an unknown delete beat later updates, and ignores the copy that a superseded update stores. | Those two rules are (C3, and "A late write"). The test as a whole is not. | It checks neither the final text of the shared ids nor that replicas agree on it (R3, C1). It accepts any refusal (W4), and the absence of any write whose receipt has `superseded`, without a conflict report (C5). |

The largest gap was C7, which no history checker tested. The black-box check [now does](conditional-writes.md), and attributes each write to its receiver again.

## Faults that were only in the journal

| Fault | Promise | Now in |
|---|---|---|
| Two writes with one ETag succeed while the arbiter changes, or until a heal's backlog has arrived. | C7, as its limits admit | The known issues |
| `If-Match` gets `behind_token` over a slow link. | W4, as the refusals admit | The known issues |
| A forwarded batch gets 504 behind a slow proxy. | W4 across shards | The known issues |
| A revoked key is accepted briefly after a pause of all other shards. | None strictly, because the receipt names the shard, but the answer is wrong | The known issues |
| One name is added to two shards. | The uniqueness of names in `docs/sharding.md`, which admits it | The known issues |
| A trace names a later erase after a compaction, and a batch is reported as lost to itself. | C5 | The known issues |
| A word after an escaped newline is not found. This was reproduced on a running cluster. | None | `docs/search.md` |
| A long keyword query over uncached text takes many seconds. | None | `docs/search.md` |

# The checks that changed with splits, horizons and the lock

Another model, which wrote none of these changes, read every changed or deleted test, checker, required event and planted bug from `7e5f39f2` to `0fc8e3e6`. It planted no new bug, and did not run the existing ones.

## Narrowed

| Check | What it had accepted | Now |
|---|---|---|
| The simulator's R1 | In a seed with checkpoints, any synced entry above the watermark | Only a checkpoint. The fixed seeds and 300 from 1,000,000,100 pass. |
| mem0's `list_links` | Any number of entity records, also without a partition | One record, and one more for each link that was added in a partition |
| `test_deleted_ids_do_not_stay_in_memory` | Its expected failure waited 4 s for tombstones that stay 7 days, so it could not notice their expiry, and no longer tested its known issue. | With a retention of 4 s it must pass for deleted ids, and is expected to fail for erased ones. |

## As strict as before

| Change | Reason |
|---|---|
| R4 reads the links from before the tick. | An open link must still meet its targets. A link that the tick closed counts as a contact only if it met them. |
| C4 treats the generations of adds and imports as one. | Equal ETags still need equal values and ranks in every field. |
| E1, E2, C1, R2, R3, S1, S3, S7, W1 and W6 know of horizons and splits. | Each exception needs a logged horizon or a name outside the shard, so no earlier seed reaches one. E5 checks each drop, and the model keeps every tombstone. |
| The black-box checks of gaps, traces and key ages know of horizons. | They apply only past the run's tombstone retention, and a planted fault shows that for traces. Such a run accepts one gap a second on the member with the lowest name. |
| The black-box attribution of writes with an ETag | It is stricter: only the receiver can have committed them. |
| The conformance hook for `/trace` | It accepts only a trace whose current entry is a delete. |
| `test_index_without_rows`, the command relay | They follow a longer trailer and a new preface. No assertion changed. |
| The shard-map merge | The earlier assertions stay, and three contradictions are new. |
| `transfer.rs`, `test_settings.py`, the invalid URL | An integer id, a leading array and a path are now valid. A fractional id, a later array and a query took their place. |
| `test_mcp_calls.py` | No result reaches 16 MiB any more. It requires all 50 ids once, and `test_mcp.py` the exact pages. |
| Two latch events replace `copying an entry of an outdated plan`. | That code is deleted, and both new events are required. |
| Two rare events left the required lists. | One scenario asserts the first event, and another the shards that the second one leads to. |
| The recovered put's scenario writes 40 entries instead of 60. | It asserts both events of its path, and is no longer expected to fail. |
| Ten planted bugs follow moved code. | Each plants the same fault. |

## Gaps that remain

| Change | What it misses |
|---|---|
| `check_single_winners` | It excuses a cut or pause of any length, and the 2.5 s after it, although C7 holds across a reconnection. Only `test_conditional_writes.py` tests that. It reads only the header `If-Match`, and so no ETag in a batch. |
| The same, with only kills | The pair that [an earlier run](conditional-writes.md) excused could not be examined, because its history is gone. Five new runs with 138 kill faults and 2,277 acknowledged writes with an ETag had no pair, excused or not. |
| The erased put's scenario now expects losses to the erase. | That is exact, and follows W6. But no scenario covers the rule that a put which arrived erased is the next write of a later add. |
| `shard_provisioning` no longer requires that a replica without `[shard]` is refused. | Such a file now equals one from before a split. With it, both members of a new `s0` became ready as `s`. They refused or forwarded the names of `s1`, because their map has it. |
| T1 accepts `wrong_shard`, and `behind_token` for a child's token, from a replica that holds an attempt. | T1 names neither. The client must not take such a refusal for the outcome of its first attempt. |
| T3 accepts `idempotency_conflict` once the delete is older than the key lifetime. | The replica need not have held that delete for the retention. |
| C6 reads the minimum key lifetime from the settings. | A shorter default would pass the simulator. |
| An audit that spans a detach is not checked. | Its report can be of either shard. The final audits are checked. |
| `stalled_and_abandoned_requests_share_few_connections` turns the framed protocol off. | It no longer tests the client's default. |

## An import that only warned

`recallstore import` stored a line of `row_to_json` with doubled backslashes, and a record of mem0, with a warning. Refusing every such line would refuse the export of the text `C:\new`.
But an export always has an id and both times with the suffix `Z`, while PostgreSQL writes an offset as digits. So every other ambiguous line is now refused, and `--escapes` or `--allow-mem0-records` imports it.
The cost is that a file from a user's own script can need one of those options. An export that has itself passed through `COPY` equals another export byte for byte, and is a known issue.

# The last changes before 0.5.0

A third model read these changes, none of which it had written.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| `count_read_bytes` excludes the scrub thread. | As strict | With a planted bug that empties one assistant's view on each search, the test counted 189 times the size of a view, against a limit of 5, and failed. It passes without the bug. No request runs on that thread. |
| The import tests expect refusals instead of warnings. | Stricter | Each refused case must name its cause and store nothing. The export of `C:\new` must still import unchanged, and each named option must work. No test requires a warning for mem0 any more: a record in the export form, or with a `hash` that has not 32 characters, is stored silently. |
| The growth check excuses 412 and `invalid_timestamp` for a repeat with a short retention. | Too weak, and narrowed | It did so whenever the run set `history_retention_seconds`, whatever the value and the key's age. The key must now be older than that retention. A run with 1 s passed, but excluded 133 memories beside 2,372 clean writes, so only runs with the default retention check T1 well. |
| The black-box check with `--tombstone-retention` | Weaker than E5, by reading | A trace may lack a delete once the retention has passed since its write, although E5 also needs every member to have held it that long. So an early drop in a partition shows only if it revives a memory. The allowance of one gap a second is not matched to the logged checkpoints. The rolling restart before the final comparison hides a difference that exists only in RAM, and `clocks_ahead` is skipped. |

## Gaps of the previous section that are closed or narrowed

| Gap | Now |
|---|---|
| `check_single_winners` | The first second of a cut or pause excuses nothing, and so a shorter one excuses nothing at all. A planted reset tests that. The other second of the promised 2 s allows for the heartbeat interval and the reconnection. A fault that starts while its link may still be closed continues the earlier one. A run with the 20 faults that need no loop device, and one with five kinds on two tenants, passed with 1 and 5 excused pairs. The 2.5 s after a longer fault remain, and so does the gap for batches. |
| `shard_provisioning` | It requires the refusal again. No file says whether the parent ever existed, so the start tests the condition of the fault: an empty disk, a map that has split `[shard]`, and no configured member outside the replica's own child. Old files that name a member of another child still start, and so does a disk with data. |
| T1 | It names both refusals. |

# The changes after that review

A fourth model read these changes up to `c88518b9`, none of which it had written. It planted no bug in the simulator.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| Seeds with dropped tombstones restore no old log over a last copy. | Refuses more than it must | An obsolete disk supplies nothing, so that fault is a double loss. But the refusal also covers a snapshot within the retention, which E5 promises to work. Only seeds without horizons still test that. |
| They replace no log once a member was added and another disk may be obsolete. | Refuses more than it must | The limits excuse only old disks on every member that the others know. The refusal needs one such disk, and any addition of the whole run. |
| A copy on a disk that may be obsolete counts as destroyed, and a forced wipe tells S7 so. | As strict | S7 accepts a loss only of what that disk held, and E5 says that such a disk supplies nothing. |
| E3 lets a new member lack the cut of a checkpoint. | As strict | It needs a held checkpoint from before that node existed, and a missing entry of that record. E3 names this case. |
| S7's model ranks a recovered put above earlier updates. | As strict | It accepts one state, as before, and the ETag and every read are still compared with it. Its condition copies the product's, so an error in that condition would pass. |
| The narrowed growth check | Stricter, and nearly exact | It excuses `invalid_timestamp` after the history retention, although a key lives for at least an hour (T2). A later repeat carries a later token, and so can get that error, but a retry cannot. Only a run with a short retention is affected. |
| The narrowed C7 check | Too weak, and replaced | It excused every write that was unacknowledged at a crash, and every pause of over 1 s. That hid [a second winner](bugs/returning-write-was-second-winner.md). |

## What is stricter now

| Check | Now | What it still misses |
|---|---|---|
| C7 | It compares the first acknowledgements, replays included, and reads the ETags of batches. One crash or pause excuses nothing. A cut between the two replicas excuses only overlapping requests, unless a second member was unreached. Two new planted faults test it. | The 2.5 s after a cut. The workload sends no ETag in a batch, although the Python client turns its updates into batches. |
| `--tombstone-retention` | The retention counts from the last time at which a member was still stopped, or showed a watermark without the delete. Two planted faults test that. A cluster audit precedes the rolling restart. | The gaps are still not matched to the checkpoints, because no interface lists those. `clocks_ahead` is still skipped. |

## Changes of that model

A fifth model read these, none of which it had written.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| The simulator's C5 checker follows [the new rule for imports](bugs/imports-lose-to-each-other.md). | As strict, by reading | It still requires each certain report and checks its winner, and now applies a protection to the metadata and `created_at` too. Its choice of the surviving import copies the product's, so an error in both would pass. Only the check for cycles in `import_histories.rs` is independent, and it finds only those of two imports. |
| It no longer requires the report of an update that lost to its own batch. | Right, but one-sided | Such a batch has lost nothing. But the change does not forbid that report, which only `test_conflict_reports.py` does. |
| `test_replacing_import_loses_to_an_update_of_the_embedding` expects the metadata among the lost fields. | Right, and now stricter | Both imports had empty metadata, so the test could not show that the report was true. They now differ, and the first must survive. |
| The hook of `test_delete_during_a_removal_of_the_other_link_removes_entity` deletes the second memory only once. | The hook is right, but the test had lost its subject. | The ETag now makes the removal start again. With the check after a patch disabled, all 14 tests of links and entities in that file still passed. The test now also runs the removal without an ETag, and fails without that check. |
| The rewritten planted bug `embedding-beats-text-edit` | Caught | Seed 14 violated C4. |

# The changes up to `80e76c8a`

A sixth model read these changes, none of which it had written. It planted no bug in the simulator, so its verdicts on the checkers rest on reading.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| `access.rs` lists the routes from `/openapi.json`, and two tests that scraped the router's source are deleted. | As strict, after one addition | The router and the document come from one table, so no path can be in only one. But the document has only an endpoint's first method, so a second one would have been routed, undocumented and untested. A new test allows only `HEAD` there. 13,086 unusual requests [got the answers of 0.4.0](release-checks.md), up to the choice among 400, 404 and 405. |
| The conformance hook matches the reworded 428. | As strict | The new pattern matches one message, as the old one did. |
| E1 accepts a range whose superseder was lost later. | As strict | The loss must follow the removal, and a first removal still cannot rely on a lost entry. |
| The model gives up a version with its lost superseder. | As strict | No member may store its header, and E1 has checked each removal when it happened. |
| S7 ignores the copies of a sibling shard. | As strict | No member can fetch them (P1). |
| W5's bound grows by the member changes of the current backlog. | As strict | W5 exempts them. The allowance is their exact size, and ends with the backlog. |
| The simulated client adds a required token part. | As strict for S3 | It does so within the first attempt, so no fault can fall between the refusal and the repeat. |
| E5 checks the clean time at each append, and old disks from before the first checkpoint are no longer marked as copies. | Stricter | Both only add cases. |
| C5 and the model follow the new rule for imports. | Follows the product | `get_merge_rank` is the product's rule again, so an error in that rule would pass. It no longer requires the report of an update that lost to its own batch, and no assertion names such a report as wrong. |
| S1, C4, W3, W6 and the erase count omit expired memories. | Too weak in one point | They take the date from the response or the replica's clock. Nothing compares a read's date with that clock, so a read with an outdated date would pass. The leases of the black-box check trust `read_at` in the same way. |
| R3 excuses different answers while the replicas' dates disagree on an expiry. | Wider than needed | One such memory excuses every query, also those of other assistants and the list of conflicts. S1 still checks each answer. |
| C5 expects no report for the delete of an expired memory. | As strict only together with X2 | X2 requires that a put, or an update in time, survives that delete. It skips updates if all clocks were ahead, and those are then lost without a report. |
| T3 allows `idempotency_conflict` for a timestamped key after an expiry. | Weaker than T2 with a short retention | It needs only the history retention to pass, although such a key lives for at least an hour. The two are equal by default. |
| S7 compares no memory that has ever had an expiry before and after a repair. | Wider than needed | Only one that expires during the repair can change. Seeds without expiry are not affected. |
| The black-box check prefers an attempt whose ETag fits when it attributes a commit. | Slightly weaker | It changes only the order of the attempts without a response. A conditional update that lands on the wrong generation now passes if it has no response and another such attempt could have written the entry, even with other values. An acknowledged one is still checked. |
| It counts a delete by filter among what its session can have seen. | As strict | The token of an acknowledged request covers its entries (S3), so that put is not concurrent. The opposite check, that a session's own delete is never reported, still uses only what was certainly seen. |

That model's own change, which the next section reviews: with `--tombstone-retention`, the operation `restore_replica` refills a replica that reports an obsolete disk. It used to time out there.

# The changes up to `14d559c6`

A seventh model read these changes, none of which it had written. The verdicts rest on reading, unless they name a run.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| E1 accepts a superseder that was lost after the removal. | As strict | Only entries that were removed before the loss get it. "Removed" means on any replica, so a second replica could still remove that entry after the loss. |
| The model gives up a version with its lost superseder. | As strict | One header in any member's durable log keeps the version required. |
| S7 ignores a sibling's copies. | As strict | The focus is on one shard only after convergence, when no link to the sibling exists. Before that, every copy still counts. |
| W5's bound grows by member changes. | As strict | W5 lets them pass every backlog. Nothing bounds their number, in the promise either. |
| The simulated client adds a required token part. | As strict for S3 | The read is still compared with the whole session. The client calls the product's `check_placeholders`, so a needless `token_part_required` would pass. |
| `batching.rs` has a commit budget of 1 MiB. | As strict | With 512 B the six older tests still pass, and only the new one, for 630 writes a second, fails. The product's budget is 512 KiB to 8 MiB. |
| The growth clients read a missing `Recall-Shard` as `s`. | As strict for the answers | Each memory is then compared with the response's one watermark, so none escapes. They no longer notice a missing header, which `forwarding.rs` asserts. |
| `merged_reads` ignores `read_at` and `shard_read_at`. | As strict | Two clusters cannot have equal dates. `splits.rs` requires `read_at` to be one of the shards' dates, but not the earliest. |
| `restore_replica` refills an obsolete disk. | Too weak, and narrowed | It accepted a backup of any age, although E5 allows only one that is older than the retention. A younger one now fails the run, so the known issue of an early refusal can show there. Two runs with a retention of 4 s passed, with 16 restores, of which two were obsolete. |

## The exemptions for expiry

| Check | Now |
|---|---|
| X1 | A read's date must be one that its replica had between the arrival and the response, and C6 bounds that by the wall clocks. The planted bug `read-with-outdated-date` is caught. The black-box leases still trust `read_at`. |
| R3 | Replicas must answer equally whenever their dates hide the same memories among those that the query selects. |
| S7 | Every memory is compared, with its `expires_at`. One may vanish or appear without a loss only if its own expiry is at or before the date of the state that lacks it. One that had expired without a delete may return with a reported loss. |
| T3 | A timestamped key is refused only if the replica holds an expiry delete that is older than the key lifetime. The history retention no longer suffices. The check does not require that the replica has removed the attempt. |

The fixed seeds pass, and so do 400 each from 2,000,000,050, 2,008,000,000, 2,016,000,000, 3,000,000,000 and 16,940,000. None of these checks found a bug in the product. No planted bug tests the narrowed R3, S7 or T3.

## I2 and a removed origin

Seed 16938954 was the checker's fault. I2 promises that the cut has the writes which a replica took for its sibling's range, but the check required every entry that any sibling held.
`an_unacknowledged_write_that_only_the_sibling_received_is_lost_with_its_origin` failed with the seed's message. Its first version blocked only the origin's links, and the sibling then relayed the entry, so the origin's peers must have detached.

Requiring only the writes for a sibling's range would have accepted more than necessary. An entry is now exempt only if all of these hold:

- Its origin committed it after the activation that separates it from the holder.
- That origin belonged to the shard, and was removed.
- No staying member of the shard ever held it.

W1 still requires it if it was acknowledged. With only this change the seed passes on a4c606cb, and `write-ignores-activation` is still caught. No other model has read this exemption.

## Erased ids and overload

The same model read these later changes. It ran nothing for them, and narrowed none.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| E4 accepts the last erase of each quarter of the tombstone retention. | Weaker than E4 | The promise is about ten erases of each assistant, but the exemption has no age limit. A log that kept one erase of every quarter forever would pass. The exemption now ends once a later erase has expired, and `expired-erases-stay` tests that. |
| T3 accepts the refusal of an old erased add. | Slightly weaker than T3 | As for a delete, it takes the age from the timestamp, and not from how long the replica has held the attempt. The erase need not be one that the replica holds, but the memory must be gone there. It now must hold the erase. |
| E1 and E5 accept a dropped header of an erased memory. | As strict | Every original member must have held both the version and an erase of it for the retention, and no usable disk may store a version that would return. The drop is now also required. |
| C1 finds a served entry by its id. | As strict | Fewer versions count as absent. |
| The test of the plan's limit uses 384 B instead of 1,024 B. | As strict | A dead entry takes 9 B instead of 21 B, so the plan holds slightly fewer entries than before. |
| `overload_moves_only_the_refused_request_and_further_rounds_need_budget` starts a second client. | Weaker | That client has no budget from the start, so the test no longer shows that a further round uses up the budget. |
| `the_cache_gets_what_the_other_parts_leave` allows 500 checks for an excess of 300 MiB. | Follows the new policy | The final capacity is as exact. A new test requires an immediate eviction above the critical size. |
| `test_balancer.py` requires `r1-6` among the members, instead of last. | As strict | It now also requires the addition and the removal on each other member of the shard. |

## The changes for release 0.5.0

A model that wrote none of these changes compared each with its promise. They are all changes since 9cef42e3 that accept more, or that alter the simulator's faults or operator.

| Change | Verdict | Evidence, and what it misses |
|---|---|---|
| I2's exemption `is_lost_with_origin` | As strict | P1 promises nothing for an unacknowledged write except that it ends on all replicas of its shard or on none. W1 still requires each acknowledged one, and P1 requires that the sibling removes its copy. It does not ask how the origin left, but a drain that relied on the sibling fails M2. |
| The model orders generations with the product's type. | Was weaker, narrowed | It agreed with [a cycle that aborted replicas](bugs/repeated-adds-formed-a-cycle.md). T3 now requires a transitive order at each add. |
| E5 accepts the generations of all anchors that the replica can have had. | Was weaker, narrowed | It compared with the new equality, and so accepted the horizon of an adjacent checkpoint, which the former check refused. A creation must now have the exact horizon. |
| T3 ignores a concurrent creation that no disk has. | Was weaker, narrowed | It looked only at synced bytes, and so also ignored a hedged attempt before its sync. It now looks at all bytes of the logs. |
| T3 accepts the refusal of a timestamped add for any old tombstone that precedes its key. | Was weaker, narrowed | A superseded tombstone sufficed. It must now be in the memory's current generation. |
| E4 compacts again while expired memories are deleted. | As strict | The last check is unchanged, and E1 forbids the earlier removal. A needless merging update would pass if it overlapped such a delete. |
| E4 ends the exemption of an erase once a later one has expired. | Stricter | It uses the drop point from before the compaction, so it is lenient by one pass. |
| W4 accepts one `index_backlog` after the heal if an expired memory was deleted. | Slightly weaker than W5 | It does not compare the size of those deletes with the limit. The repeat after 1 s must succeed, so only a short false refusal would pass. |
| The operator fills a child whose activation was lost. | Follows the runbook | It acts only on what all related members report, and no checker changed. |
| A seed that adds members restores a disk from before a split only as a copy. | Follows a documented limit | The limit needs a partition, but the fault is also removed where none occurs. The seeds without added members keep it. For users, one such snapshot and a new member suffice to need a hand-over. |
| W1 refuses the range of a lost entry as a second copy. | Stricter | |
| The tests of the hand-over pass `--unverified`. | As strict | They also require the refusal without it, and the exact list of memories. |
| The two regression tests of concurrent creations cut the link during a checkpoint. | Slightly weaker | They require different watermarks, but not different horizons, so a run can pass without the case. The simulator's scenarios require it. |
| Two tests lose their expected-failure marker, and the scenario of the early obsolete snapshot gains one. | Stricter | That scenario asserted the bug as the expected result. |
| E5's check of the clean time ignores a lost delete without a verified header. | As strict | The limits say that such a delete does not stay in force, and S1 already ignores it. S7 still requires that it had no intact copy. |
| E1 accepts a range that depends on a version which was given up after a later loss. | As strict | The range was checked when it was written, and only a declared loss can give up that version. |
| The black-box check accepts a refused export of deletions after the tombstone retention. | As strict as E5, with less coverage | The age includes the duration of the backup and of the export, so it is slightly lenient. A run with a short retention can skip every restore with deletions, and reports no count of that. The run in `scripts/test` with `--operations` has such a retention. |

One run of the black-box check failed S7, because it audited a replica 0.9 s after a loss was declared and 0.4 s before that replica had rewritten its corrupt segment. `accept_loss` now waits for those repairs, within the run's timeout. The reviewing model made that change, and no other has read it.

A further reader checked the two changes that this review itself had made more lenient.

| Change | Verdict | Reason |
|---|---|---|
| T3's merge check skips a repeat with the generation `SUPERSEDED_ADD`. | As strict | `has_valid_generation` allows that generation only if the model says that the replica held a put or delete of the id. |
| The black-box `accept_loss` first waits for pending repairs. | As strict | A repair that never ends still fails the run at the wait's timeout, and the audit is unchanged. |
| `a_stall_causes_hedges_and_only_a_long_silence_causes_avoidance` records two attempts. | Follows the new rule | Its expected times are unchanged, and a new test requires the later hedge of one attempt. |
