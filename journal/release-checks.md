# The release checks of 0.5.0

There were two rounds, of which [the last](#the-last-round) is the result for the release. The first ran on `80e76c8a` and shortly after, without LTO, on one machine with a load average of 110 to 220. The checking model had written none of the product.

## What ran

| Check | Size | Result |
|---|---|---|
| [The upgrade check](../tools/regressions/README.md#the-upgrade-check) from 0.4.0, and a growth | Two runs. One had 3,800 calls of the old client and CLI, 4,600 HTTP answers and 208 repeats. | No violation. One CLI call ended as unavailable, and succeeded when repeated. It fails if the last region's disks are wiped. |
| Each release wrote 3,500 random requests in five partitions, and was killed. Its answers were compared after the upgrade, a compaction, dropped tombstones, a growth and a restore. | Six runs with about 180 to 320 answers each | All equal, in ETags, vector ids, dates and score bits too. Origins and sequences were not compared, because a purge changes them. |
| Empty, encoded and invalid path segments with seven methods, against 0.4.0 | 13,086 requests | 337 differ, only among 400, 404 and 405. |
| The growth check with snapshots that cannot be recognized, overlapping faults and a tombstone retention of 3 to 8 s | Two runs, with 8,000 checked reads and 15 old disks, of which 9 were refused | No violation, and no current disk became obsolete. |
| The black-box check with keys, operations and dropped tombstones, without loop devices | Three runs | One passed, and two showed finding 3. Two runs that kept their tombstones passed. |
| A hand-over against a plain partition | 504 combinations | Finding 2 |
| A revocation while one to three of four shards were paused, killed or partly wiped | 20 rounds | No replica accepted the key. |
| Searches with a budget of 64 MiB and an evicted page cache, during writes and compactions | 8,300 searches, 45 GB of reads for each replica | All equal brute force, and a planted omission was caught. Keyword scores were not checked. Three took over 10 s at a load of 200, and none did in a later run. |
| The Rust client at overload, with a killed and a paused replica | Over 200,000 verified answers | None was wrong. |

**The fixtures cover less than their name says.** Each is one replica's directory after a clean stop. None has an import, a partition or an update of only the embedding, and no test drops their tombstones. Only formats 1 and 4 are split.

All checks ran again on `91a64ab9`, except the refill. Only the black-box check failed, by finding 3.

## Findings

1. **The upgrade runbook could not be followed with two replicas in a region,** which is the default. The last region has no link to the others, so `safe_to_wipe` stays false. The runbook now skips that wait.
2. **[A hand-over revived deleted memories.](bugs/hand-over-revived-a-deleted-memory.md)** Eight of the twenty cases are fixed, and no file has the facts to decide the others.
3. **Two creations of one id fail to merge for 10 s after a checkpoint, not only while it is in transit.** A horizon counts from `effective_at`, so a partition that begins before then separates two generations although both sides hold the record.
   In the black-box runs, the retries of three adds with opaque keys beat their unacknowledged first attempts, which were 2 to 3 s older (T3). That cause is inferred, because no interface shows an add's generation. With equal watermarks on all replicas, an import that was repeated 12 s after the cut then undid an acknowledged patch.
   The manual now states the window. Imports and opaque keys could use a horizon as soon as their replica holds it, which would shrink the window to the transit, but an import could then beat a concurrent add. That was not built.
   The black-box check has no exemption for this, so it can fail with `--tombstone-retention`, where a horizon is nearly always pending. [It has since been fixed.](overlapping-generations.md)
4. **Searches alone slow a backlog by a factor of 4 to 10.** [The pacer's](paced-shipping.md) floor of twice the write rate is zero for an origin that adds nothing, so only its 4 MB/s remain. No backlog starved.

   | Searches per second on the source's one event loop | Refill of 381 MB with 0.4.0, s | Paced, s |
   |---:|---:|---:|
   | 20 | 3.4 | 5.3 |
   | 1,000 | 5.6 | 21.8 |
   | 8,000 | 2.6 | 27.3 |

   Each figure is one run, and the failures of those searches were not counted.
   That broke R3: a heal of 1.1 GB from two sources on one busy core took 113 s. Since a paced heal has a deadline, it takes 36 s.
5. **One replica of four kept a dropped id in a file for 120 s,** once. Its files were not saved, and 140 further drops did not repeat it.
   The suspect is a purge that skips the index because a merge has covered its end before the pass dropped the delete. The row then goes, and without a tombstone no early purge follows.
6. **The cold searches took up to 125 MiB of anonymous memory with a budget of 64 MiB,** with twelve at a time and `k` up to 1,000. The pools for requests allow that.

## The last round

Another model that had written none of the product added a history check with its own oracle, and tests of the latest changes. **All checks then ran together on `783ba22c`, and passed.** The build had no LTO, and the load average was 45 to 80.

| Check on `783ba22c` | Size | Result |
|---|---|---|
| The history check | 34,000 writes and 19,600 checked reads | No violation |
| The upgrade from 0.4.0, and a growth | 6,600 calls of the old client and CLI, and 2,800 checked reads | No violation. One call ended as unavailable. |
| Directories and backups of the formats 1 to 4 | One random history each | All answers were equal. |
| Unusual requests against 0.4.0, old disks during a growth, revocations, cold searches, and the Rust client during a kill and a pause | As in the first round | No violation |
| The black-box check with keys, operations and dropped tombstones | Each fault once, without loop devices | Passed |
| A hand-over against a plain partition | 504 combinations | It refused without `--unverified`. With `create`, only the twelve undecidable deletes differ. |
| Lost writes of concurrent sessions, backups during splits, the backlog of garbage, mem0's copy and bursts | Short forms of the tests below | No violation |
| Newest-first pages and the list of assistants against a model | 72,000 memories with equal dates, deletes and expiry | Equal |
| A heal from busy sources | 1.1 GB, and 286 MB over 15 MB/s with stalls | 37 s and 22 s |
| A refill of 381 MB at 20, 1,000 and 8,000 searches a second | One run each | 1.1, 1.2 and 12.3 s. Release 0.4.0, which does not pace, took 0.9 to 1.3 s. |

### The history check

Three sessions of the Rust client had 24 concurrent writers each. They sent batches of puts, updates and deletes, some with an expiry within 6 s, and erases. Other readers sent the sessions' exported tokens, or none, to random replicas over HTTP.
Meanwhile 4 replicas on loop devices grew to 16 in four shards, with a tombstone retention of 8 s. The faults were kills, pauses, partitions, slow links, power losses, purges, rebuilds, flipped bits, and wiped, old, full and blocked disks.

Each id of an answer must show the last write that the token or the watermark covers, or a later one, and no batch may be partly visible. That checks W1 to W3, S1, S3, E1, X1, X2 and P1.
The end of a run checks W1, R2, R3, C4 and E2, the last by searching every file. Each cut-off region must take writes (W4), no `vector_id` may change (S5), and no current disk may become obsolete (E5).

**Twelve runs on several commits had 422,000 writes, 219,000 checked reads and no violation.** In five of them, further partitions overlapped the other faults. Each run caught all 60 wrong answers that it planted in its record.
An assistant has one writer, except for concurrent patches of shared memories. So conflicts, ETags, imports, wrong clocks, API keys and removals of members rest on the other checks.

### The latest changes

| Change | Test | Result |
|---|---|---|
| [A concurrent session's token](concurrent-session-token.md) | Every copy of one write of a burst was corrupted in each of 3 to 10 shards, also before or after a split. Rust, curl, Python and TypeScript continued the token. | All 1,094 reports came exactly once. Without the ranges, reports were missing. A constructed token showed finding 1. |
| Its ranges | Malformed and extreme ones, and lists of up to 79,000 | Each was accepted or refused with 400, in at most about 1 s. |
| Its changed test `each_of_seven_concurrent_writes_stays_in_the_token` | A second reading, and a client that keeps no range | It is as strict as before, and fails for that client. |
| Backups during a split | A stopped or cut-off member held the phases `proposed` and `activated`. Each backup was restored, many also with later exports. | Five runs gave exactly the acknowledged state. The phase `detached` was too short to meet. |
| A hand-over after two splits | One disk from before both gave its writes to four shards. | Exact in five runs |
| [Paced shipping](paced-shipping.md) | Heals of 286 MB to 1.5 GB from sources on one busy core, over 8 to 100 MB/s, with stalls or resets | 22 to 58 s. The kernel had no `netem`, so no packet was dropped. |
| A link on a blocked loop | Five bursts of 400 costly searches on a replica with one loop | No link closed, and the peer's slowest write took 70 ms. Only 8 of those searches ended within their 10 s. |
| [The hedge rule](small-clients.md) | Sequential reads during a pause | The first took 110 ms and the next 23. Once, just after the bursts, the first took 755 ms. |
| mem0's bulk copy | 12,000 unusual records, three shards, kills and pauses | After one repeat, lists, searches and payloads equaled Qdrant's. |
| [The backlog of garbage](compaction-backlog.md) | Overwrites of 300 to 600 MiB on 16 MiB of live data, during partitions, slow links, heals, backups, refills, repairs, losses, purges, rebuilds and a delayed split | No write was refused. |
| The same, with a starved compaction thread | Also with only deletes, during a split's cleanup, and on disks of 200 MiB | Writes got `index_backlog`, or `disk_full` on the small disks, and resumed unaided. A replay alone refused none. Past 1.25, 5 of 174 deletes got 504. |

### What the last round found

1. **[The TypeScript client dropped the ranges of a long token,](bugs/typescript-dropped-token-ranges.md)** and so missed `session_write_lost`. It is fixed, and a narrower case is suspected.
2. **[A refused export of deletions left its backup open.](bugs/refused-export-left-backup-open.md)** It is fixed.
3. **A burst's token is bounded, but has more than one signed part for each origin.** A part stays while only it names an assistant or a recent embedding. Ten shards gave up to 42 kB, which the bundled clients continue and one header cannot hold.
4. **By reading, a paced stream's deadline starts again after a reconnect, or after 1 s without a read.** With a reset every 4 to 8 s, 858 MB took 49 s and 1.5 GB took 58 s, instead of about 40. A larger backlog would probably exceed 60 s while the resets last.
