# The seeds of release 0.5.0

The release needs 50,000 new seeds without a failure on one commit, of which 20,000 have splits and 20,000 drop tombstones. [Four of 40,000](split-and-horizon-seeds.md#40000-seeds-on-one-commit) had failed without a known cause.
Those are fixed, but **the goal is missed: three of the last 50,000 seeds failed,** each for a known issue that has a test.

## Causes

| Seeds | Message | At fault | Cause |
|---|---|---|---|
| 17105659, 17111508 | R3: a node is not ready | [Product](bugs/salvaged-activation-hid-shard.md) | The activation was in a salvage file, so the members of the child never linked. |
| 17116014 | S3: a node reports a lost write | [Product](bugs/lost-write-acknowledged.md) | A copy was in transit when its receiver answered that it had none. |
| 1017115834 | M1: a drain is not acknowledged | Simulated operator | The only copy of an activation was wiped, and a removal left one child with one member. The runbook says to add one, but the operator took the split for activated. |
| 3016200509 and six others | E4: a log keeps a dead entry | Checker | A memory expired during the last compaction, and the checker demanded its removal within the history retention, which E1 forbids. |
| 3000210902 | T3: a repeated add is refused | Checker | A put of the add's id had an earlier key than the add. It was erased, and older than the key lifetime. The checker allowed that refusal only after the delete of an expired memory. |
| 1000001540 | W1: an acknowledged erase is missing | [Product](bugs/obsolete-disk-counted-as-majority.md) | A recent snapshot counted an obsolete one toward its region's majority. |
| 3008221664 | W4: a write after the heal gets `index_backlog` | Checker | One frame with the deletes of 23 expired memories had arrived 3 ms earlier, and exceeded four memtables of 1 kB. W5 demands that refusal. |
| 3016216460 | P1: a new member has missed a split | Fault model | It copied a snapshot from before the split, which then acknowledged a write with it. That needs a hand-over, which is not simulated. |
| 3008221898 | C2: an update loses to an erase that its session saw | [Product, open](bugs/old-disks-missed-session-read.md) | The update reached a new member that had copied only a snapshot. The token kept one of the reads that all members had held, and not the erase. |
| 3010500981 | M1: a drain is not acknowledged | [Product](bugs/proposer-waited-for-removed-member.md) | The proposer of a horizon deferred all its links until removed members had greeted it. |
| 3010501013 | E5: a disk stores a version below a delete | Checker | That delete had one copy, and was declared lost. An erase hid the version. |
| 3000500104 | E1: a range is rewritten wrongly | Checker | The range depended on an update that the model had given up together with its lost delete. |
| 1010602319 | R3: a node is not ready | [Product, open](bugs/lost-removal-blocks-readiness.md) | Every copy of a member's removal was lost, and the survivor restarted. |
| 2018600648 | S7: a repair drops a memory | [Product, open](bugs/session-dependency-dropped-previous-version.md) | It took a session's dependency for that of a compacted range. |
| 2010602440 | S6: a node counts corruption without a fault | Product, a known issue | It started on a full disk after a failed sync had torn a write, and salvaged the whole segment. Only the counter was wrong when the run stopped. |

**M1.** `the_operator_fills_a_child_whose_activation_was_lost` fails with the former operator. No checker has changed for it.

**E4.** The check compacts again for as long as the previous compaction overlapped the delete of an expired memory, and then demands the same as before. Any other new entry, such as a second merging update, still fails it.

**T3.** A timestamped key may now be refused for any tombstone that is older than both that key and the key lifetime. The former rule did not compare the delete of an expired memory with the key, so it is stricter there. The seed passes on its own commit with only this change.

**W4.** The first write after the heal may get `index_backlog` only if an expired memory was deleted since the convergence. Its repeat after 1 s must then succeed, as after `overloaded`.

**P1.** The fault model already restored only one snapshot from before a split, because two can acknowledge writes together. A seed that adds members now restores such a disk only as a copy of the files. The other half of the seeds with splits keep their snapshot. For users this is the documented limit of such snapshots.

**C2.** The checker is unchanged, so this known issue can fail further seeds.

**E5 and E1.** The check of the clean time now ignores a delete that the model has given up as lost, as all reads do. A range may depend on a superseder that was given up after the range's entry had been removed, as it already could on one that was declared lost then.

The seeds of W4, P1, E5 and E1 pass on their own commits with these changes.

## Runs

Every seed ran once, at the lowest CPU priority on a busy machine. A run that was stopped for a newer build does not say how many of its seeds had ended.

| Commit | Seeds in each range | First seeds of the finished ranges | Failures | Stopped ranges |
|---|---:|---|---|---|
| 9cef42e3, whose Rust code is that of 3dd7ccfd | 2,500 | 8,800,000; 1,008,800,000; 2,016,200,000; 3,000,200,000; 3,008,200,000; 3,016,200,000 | E4: 3000201134, 3000201156, 3000201484, 3000202184, 3008201220, 3008202457, 3016200509 | 2,008,200,000 |
| ab4733ad | 2,500 | 17,200,000; 1,017,200,000; 3,000,210,000 | T3: 3000210902 | 3,008,210,000 |
| 7964d3ef | 2,500 | 1,000,800,000; 1,017,202,500 | None | 3,008,215,000 |
| 24df673c | 2,500 | 1,008,810,000; 3,008,220,000; 3,016,215,000 | W4: 3008221664. C2: 3008221898. P1: 3016216460. | 17,202,500 |
| 0017d408 | 2,000 to 5,000 | 3,000 each from 1,002,500,000 and 1,010,500,000; 2,000 each from 3,002,500,000 and 3,010,500,000; 5,000 from 3,018,500,000 | M1: 3010500981. E5: 3010501013. E1: 1018504743, in the stopped range. | 10,000 from 1,018,500,000 |

Seeds 1000001540 and 3000500104 failed in the runs for [the overlapping generations](overlapping-generations.md) and their test. Seed 1018504743 has the cause of the latter, and its run passes with that correction.

## The last run

50,000 new seeds ran on 604538aa, in 26 minutes on 16 threads. Of the 21,000 with splits one failed, and so did one of the 25,000 that drop tombstones. No failure was a revived memory, another shard's data or an acknowledged write that was lost without a report.

| First seed | Seeds | Members change | Splits | Tombstones | Expiry | Failures |
|---:|---:|---|---|---|---|---|
| 2,600,000 | 7,000 | | | | | |
| 10,600,000 | 6,000 | Yes | | | | |
| 18,600,000 | 4,000 | Half | Yes | | | |
| 1,002,600,000 | 3,000 | | | Yes | | |
| 1,010,600,000 | 3,000 | Yes | | Yes | | R3: 1010602319 |
| 1,018,600,000 | 10,000 | Half | Yes | Yes | | |
| 2,002,600,000 | 3,000 | | | | Yes | |
| 2,010,600,000 | 3,000 | Yes | | | Yes | S6: 2010602440 |
| 2,018,600,000 | 2,000 | Half | Yes | | Yes | S7: 2018600648 |
| 3,002,600,000 | 2,000 | | | Yes | Yes | |
| 3,010,600,000 | 2,000 | Yes | | Yes | Yes | |
| 3,018,600,000 | 5,000 | Half | Yes | Yes | Yes | |

No checker was changed for these three. Each further 10,000 to 20,000 seeds have found a new cause, so the search is not exhausted.

## A further 50,000 on the release's code

These ran once on 203fad0c, which also has two later changes of lists. Four failed, and they have no tests of their own.

| First seed | Seeds | Failures |
|---:|---:|---|
| 2,900,000 | 10,000 | C5: 2901110. S6: 2903755. |
| 10,900,000 | 5,000 | |
| 18,900,000 | 5,000 | E1: 18902201 |
| 1,010,900,000 | 5,000 | |
| 1,018,900,000 | 15,000 | |
| 2,010,900,000 | 5,000 | |
| 3,018,900,000 | 5,000 | R3: 3018904563 |

- **2901110 and 2903755** have the symptoms of known issues: a trace that alone reports a loss to an erase, and false corruption on a full disk. Their causes were not confirmed.
- **3018904563:** The converged replicas all refuse a search with `embedding_mismatch`, but one message counts 2 searchable memories and another 4. The count probably includes expired memories, which was not checked.
- **18902201** is not diagnosed. In a seed with splits and lost entries, the final compaction wrote a compacted range that the checker does not accept. The fault can be in the range's dependencies or in the checker.
