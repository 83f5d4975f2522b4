# The black-box check

The simulator shares its authors' assumptions and fakes the disk and the network. `tools/blackbox` was written from the
documentation alone and tests the binary.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What should a read return? | Brute force over the entries at or below its full watermark. Headers come from the log route, bodies from the clients' requests. | Searching over orders, as linearizability checkers do: the watermark already names the state. |
| Did a refused write commit? | A bipartite matching of commits to attempts that were not refused, by replica, content and timestamp bounds. It also finds an attempt that committed twice. | Looking for a marker in the text: deletes have none, and a retry has the same body as its refused attempt. |
| When is the log read? | Every 200 ms from all replicas, and in full at the end. | Only at the end: wipes and compaction remove entries that earlier reads reflected. Reads above every recorded log count as unverifiable; over 2% fails a random run. |
| How does it scale? | No session spans tenants, so each tenant has its own files and checker process. Models advance incrementally. Watermarks are stored as deltas. | Evaluating the whole log for each read, which is quadratic on a busy assistant. |
| How is power cut? | SIGKILL, `FS_IOC_SHUTDOWN` without a log flush on a loop-mounted ext4, and a remount. An unsynced canary must disappear each time. | SIGKILL alone, which keeps the page cache. |
| Was the second copy synced? | All replicas lose power, and then one is wiped. | Power loss alone, which the origin's sync passes. |
| How is a replica killed in mid-replay? | The proxies forward a fixed number of bytes and hold the rest. | A timed kill, which depends on the machine. |

## Runs

Debug build, on 2 cores shared with compilers. Each random run had the 16 faults of that time once, about a third of the process and
disk faults during a partition.

| Replicas | Seed | Entries | Reads compared with the model | Result |
|---|---|---|---|---|
| 2 x 2 | 1 | 6,898 | 7,017 | findings 2 and 3 |
| 2 x 2 | 1 | 6,131 | 6,224 | passed after those corrections |
| 3 x 3 | 2 | 10,305 | 11,150 | finding 5 |
| 3 x 3 | 2 | 10,597 | 11,547 | passed after that correction |
| 3 x 4 | 3 | 4,825 | 6,255 | passed |

With `fdatasync` replaced by a no-op through `LD_PRELOAD`, the power-loss scenario fails W1 and R4, as it should.
Checking 23,773 requests took 6.2 s of CPU, and their history had 13 MB.

## Findings

1. **Product bug: a replay caused `index_backlog` refusals, against W5.** With 1 MiB tails, compaction at 2 MiB/s and 50
   local puts a second, replaying 8,000 entries refused 321 attempts. The hint was 10 such refusals right after a full
   disk was freed. `test_replay_does_not_cause_index_backlog_refusals` keeps the case.
2. **Undocumented: a delete by filter skips a match that changes before the commit**, and sets `has_more`. The checker
   first required every match at the watermark. It now allows a skip only with `has_more` and a later entry for that memory.
3. **Wrong guess: `updated_at` is not the entry's timestamp**; one was 23 ms earlier. The check of `order: newest` now
   uses the reported value, or the request's time as a lower bound for a version that no response contained.
4. **Undocumented: a replica with a full disk stops applying its peers' entries**, so sessions from other replicas get
   `behind_token` there.
5. **Harness bug: the final audit ran seconds after a planted bit flip** and rightly reported it. A run now waits for one
   whole scrub pass, after which the audit must be clean.
6. **Product bug: erased content returned to files, against E2.** After all replicas had finished an erasure, a wiped
   one was refilled with the deleted text, metadata and vector. During a heal, the other region received and served a
   memory that its source had erased. Restarting the sources prevented both, so the copy came from their memory.
   `test_compaction_erases_dead_bodies_from_every_file` and the partition test next to it keep the cases.
7. **Harness bug: its client did not double an attempt's lifetime** after `not_after_exceeded`, as T2 says. At a load
   average of 14, where reads took 400 ms, half of all write attempts were refused.

## Review of the changed checks

Findings 2, 3 and 5 each changed a check after it had failed. A second model, which had neither read the implementation
nor written the checks, compared them with the documentation. Each change had a valid reason and accepted too much.

| Check | What passed wrongly | Now |
|---|---|---|
| Delete by filter | Any later entry excused a skip, even a conflict loser or one written minutes afterwards, and a busy id always has one. `has_more` could be true without a skip. Deleting a changed match passed. | The change must supersede the match, be sent before the response, and show in that process's next read. `has_more` is true exactly if a match remains. A match that the same origin changed first must be skipped. |
| `updated_at` | The order was compared with the reported times, and the times with nothing. | It equals the timestamp of a committed attempt of the same write, to the microsecond. `created_at` equals it, or a patch's base. All replicas report the same values. |
| Audit after a scrub | All replicas got two scrub passes before their only audit, so a repair, like any earlier wipe, could hide an orphan. | Only replicas with a planted bit flip wait. Every other target is also audited after its fault, under load. |

The first two rows and the earlier audits have planted faults in `tests/planted_faults/`. The product passes all three.

## Backpressure and compaction

Debug build on the same shared cores. The tests assert only the relations.

| Question | Relation | Measured |
|---|---|---|
| Are writes delayed before `index_backlog`? | The minimum latency at a backlog of 0.9 is over twice that below 0.7. Noise cannot lower a minimum. | 3 ms, 82 ms at 0.8, 151 ms at 0.9 |
| Is memory bounded with compaction stopped? | Anonymous resident memory grows by less than the 32 MiB budget while clients and peers each offer 64 MiB. | 12.8 to 28.9 MiB |
| Are overload refusals quick? | They arrive while the file system is frozen, so they do not wait for the queue. | median 21 ms, client included |
| Is goodput steady? | In adjacent bursts of 30 and 300 batches, the median ratio exceeds 0.25. | 0.48 to 1.45, median 0.98 |
| Does the log follow the live data? | After 10 overwrites it falls to twice the live size plus one segment. | 753 KB live, under 1,624 KB |

Comparing the latencies of refusals and successes in a burst was rejected: both were 200 to 500 ms, of the order of the
whole burst, so the Python client's own queue hid the difference.

The memory test sends one request at a time. With eight senders it ran faster, but memory grew by 31 MiB instead of 9 to
16. That is within the documented budget plus 96 MiB, and too near the test's limit to tell buffers from a leak.

Random runs set a history retention of 20 s, so that entries are dropped within a run. Only past that age may a trace
omit a dead entry, or a key be forgotten.

## Two violations with 12 replicas

- **`created_at` of an update: the checker was wrong.** It expected the time of the add attempt that the client had read.
  Attempts of one add share an ETag, so the update keeps the time of the attempt that wins on its replica. The checker
  now accepts an attempt with an earlier timestamp than the update, unless the origin's own log or the process's previous
  read shows that a greater attempt was applied. Accepting every attempt was rejected, as a known loser would pass.
  Unit tests cover both outcomes; the three histories that failed were not checked again.
- **Delete by filter: the product was wrong.** The filter matched at sequence 1765, the same origin erased the assistant
  at 1766, and the request still wrote a tombstone at 1769, 4 microseconds later, and counted it. The API requires a skip.
  The checker is unchanged.

A model that did not write the `created_at` change reviewed it: as strict as the API for an update with one attempt. For a retried
update it is slightly weak, since it accepts `created_at` from one of the update's attempts with `updated_at` from another.

## Not covered

- Wrong clocks, torn sectors, failed syncs and malformed input.
- Erasure of a vector's 8-bit codes, whose bytes are undocumented, and the exact erasure deadline. A random run
  searches the files only for text and metadata.
- The built-in embedder: the model takes its vectors from the product.
- Filters on timestamps, `GET /v1/assistants`, and whether a 422, or a 412 without an ETag, was justified.
- Ordering promises (S2, S3, C2) across tenants, and S3 for deletes by filter, which have no receipt.
- That a delete by filter skips a match which another origin changed just before the commit.

A 12-replica run found a product fault: a delete by filter counted a memory that an erase had hidden three entries earlier. It had not
listed the assistant's erase among the keys that it read. It does now.

## An update lost to a version that its session had read

Seed 13 on 3 x 4 replicas (`--region-delay-ms 40 --rate 2000 --clients 8 --sessions 96 --tenants 128 --retention 60 --dimension 64
--duration 120 --fault-interval 1.5 --tail-kib 2048 --disk-gib 1`) failed C2 twice among 149,759 entries. Each time an update lost to a
version from another region. That history was not kept, and a second run of the unfixed code, made to capture one, passed. The cause was
therefore found by reading, and reproduced as a simulator scenario: a read added only a timestamp to the token. That orders a later put or
delete, but an update inherits the generation that its own replica holds. The simulator had missed it because its checker compared only timestamps.

| Option | Verdict |
|---|---|
| Promise only "wrote", not "read" | An acknowledged update would still vanish after a failover. |
| Give the update the greatest generation that the session read | It would then beat a concurrent delete, against C3. |
| Put the read's whole watermark into the token | Every token grows, and a dead replica's last entries block unrelated updates. |
| List the returned versions that some member may lack (chosen) | Usually an empty list. Adds need no position, since their generation is the lowest. |

Two cases needed more. A read can return an unacknowledged entry whose only disk is then lost, so an update must stop waiting once all members
report that they lack it. And while a member is down nothing becomes "held by all", so the list is capped at the 24 newest origins. Marking a
capped token, as for omitted writes, was rejected: it would refuse ordinary updates during any long outage of one member.

## A checker fault: repeated updates

One of four runs through the Python client failed C2. An update had two attempts in doubt, and the replica wrote the first again for
`Recall-Replay-After`, with its original generation, after a later put. That is correct: the update took effect before the put. The checkers
now apply C2 and `If-Match` to the original attempt, which they had skipped because it has no receipt. `test_repeated_updates.py` shows that
an original or an ordinary retry that loses is still caught.

## Runs after both fixes

Seed 13 passed with 185,828 verified reads. So did seed 21 with `--keys` (183,357), and the story with seed 22 (130,509), each on 3 x 4 replicas.

## Operators' tasks under random faults

A model that had not read the implementation listed the promises again from the brief and the manual; the tool's README has the list.
Membership, backups, erasure, certificates and overload had only fixed scenarios, in which nothing else failed. Rate limits, the cluster audit
and the content of the logs had no black-box check. `run --operations` now schedules 13 such tasks among the 19 faults. It is an option so that
existing seeds keep their schedules.

| Question | Choice | Rejected |
|---|---|---|
| How does a fault meet a task? | Each step starts together with a kill, pause, partition or power loss, from 0.5 s before to 0.3 s after, mostly on a participant. The step repeats until it succeeds. | An independent schedule: most steps take milliseconds, and a wipe during a removal is outside the limits. |
| How is an added member cut off? | Its address is in the log, so all dialers would share one proxy. Each addition therefore has the lowest name and does the dialing itself. Two sets of spare proxies alternate. | Identifying a dialer through `/proc`. The price is that only a run's first replacement removes an initial member. |
| What must an erasure have removed? | Every body has a unique marker. All files are searched, and the model says which markers were dead when the command started, or belong to refused writes. | A few planted memories, which miss conflict losers, retries, torn tails and texts that a patch inherited. |
| Is a restore right? | Every restored memory is compared with the model at the backup's watermark. | Only the digest, which the product computes on both sides. |
| Which deletions does an export have? | It reports no watermark, so the source's watermarks before and after it bound the result. | |
| Is a drain safe? | It must not be acknowledged while a partition leaves the replica one peer. | Counting copies after it, which replication has made by then anyway. |

### Checkers that accepted too much

| Check | What passed wrongly | Now |
|---|---|---|
| C2 | A write had to supersede only the versions that a response had shown. | It supersedes all that its process held: its origin's earlier entries, and every watermark that it had reported. |
| `If-Match` | Only two updates of one version on one origin failed. An ETag that another origin's update had outdated passed. | No greater version may be held. |
| 412 | It was never questioned. | It is wrong if the process held the version, and nothing that may have committed supersedes it. |
| Repeated updates | Each was exempt from C2 on its process and from `If-Match`, so it could overwrite a later update. The manual listed that as a limit until the product changed. | After a later update that the process held, its ETag must fail, and without an ETag it must win. |

### Runs

Debug builds on 2 shared cores, at 40 to 350 operations a second.

- `interrupt_refill` on the build that still counted a partly refilled disk as non-empty failed R4, as that limit predicted. The cut-off region also
  accepted revoked keys, which the limit did not mention. Builds without the limit pass.
- Harness bug: on 3 x 4 replicas, an erasure ended before the clients' first write. The scan found no marker, which counts as a fault that did not fire.
  The task now writes a live marker first. All other checks of that run, with all 13 tasks, passed.
- Harness bug: a starting replica read an empty `replica.toml` while its member list was being rewritten. The file is now replaced atomically.
- Unresolved: 3 x 4 replicas with a 40 ms delay twice did not become ready within 120 s of their first start, on saturated cores. Peer handshakes kept timing out.
- Corrected by reasoning: a backup was required to cover its source's earlier watermark, but S2 lets a restart lower that. The bound is now what was also synced.
- 2 x 2 replicas with all 32 faults and `--keys` passed, with 13,492 verified reads. So did 3 x 2 with three replacements in a row, and a run through the Python client.

One false alarm remained possible, and [occurred later](#the-release-check). The model let an update descend from the add attempt that its client read. If another attempt
of that add wins on the update's replica, and an erase has a timestamp between the two, the model and the product disagree on whether it is hidden.

## A ready peer with an outdated target

Seed 103 on 12 replicas violated R4 in `interrupt_refill`. Four partly filled replicas restarted together, and each fixed its target from what the others held then.
After the heal, one of them caught up and became ready. Its neighbour had now "heard from a ready peer" and had long met that peer's target, so it served
a quarter of a second later, without acknowledged writes. A read without a token got `not_found` for them.

A peer's target is now taken again when that peer becomes ready. The simulator had missed this in every seed, because its checker restates the same rule.
The black-box check compares with what all replicas once held. `a_peer_that_becomes_ready_raises_the_target` is the smallest case.

## A third list of the promises

A model that had written none of the code listed the promises again. It had read the implementation's latest changes, so the checks below are not blind.
Each has a fault planted in the sample history. The last column is from a binary with planted bugs.

| Promise | What was missing | Now | Planted bug |
|---|---|---|---|
| An export of deletions is complete | The checker excused a delete whose id was written again, and exports ran seconds after their backup. | No excuse. `restore_after_compaction` exports once a put that followed the delete has left every trace. A trace must also have the latest delete. | `superseded-delete-removed`: the restore has an unexpected memory. |
| A new member completes a lost removal | The harness wrote new members' files itself, so it never used the list of `cluster add`. | A scenario runs that command while the only other peer has a full disk, and then wipes the removal's only holder. | `recorded-members-ignored`: all 2,150 repeats got `not_found`, until the wait failed. |
| At most 32 costly conditions | No request had one. | One filter in 20 has 32 or 33. | A limit of 33: `check_filter_limit` fails. |

The new filters and the new operation change the requests of every seed, and the schedules of `--operations`.

That both clients choose the same replicas is not checked in histories. No command uses the Rust client's regions, and the order of a loaded client depends on
which replicas it is avoiding, which no record shows. Both clients' tests read one table of orders instead.

### Review of three changes to the simulator

| Change | Verdict |
|---|---|
| E4 accepts each id's latest delete, and E1 requires it | E4 accepts one more entry for an id, exactly the one that the new promise keeps. E1 had a gap: the skip of a removed delete could depend on a put alone, so a replica could have served an export without either delete. It must now depend on a delete (`delete-depends-on-put`). Compaction already did that, but repair did not (`simulator-findings.md`). |
| 120 membership seeds instead of 60 | All earlier seeds still run against every checker. Only the demand that the seeds reach each rare event has become easier to meet. |
| The operator merges its recorded members | It calls the command's function, and the scenario above confirms the behaviour on real processes. It idealizes the files: one `--dir`, updated at the instant of each acknowledgement. |

### A write that never finished on two slow replicas

Found by reading the Rust client. The first attempt's receipt is not final while a hedge is pending. The client waited only for the hedge delay, and then sent an
attempt that invalidated the hedge's receipt, and so on. Such attempts do not double the delay, and the mean latency rises by about 6% for each answer.
With two mock replicas that each took 1 s, the default options ended in `unknown` after 10 s, although every answer was a success.

The hedge now gets twice the latency of the receipt, up to the 3 s after which an attempt counts as lost. A first version of the test passed on the faulty client:
the mock's clock stood still, which delayed a new attempt until the pending one had answered.

### A start that waited for the compaction limit

`test_replica_that_is_catching_up_is_not_a_second_copy` timed out once on loaded cores. Its kill had interrupted a flush, so the next start had to derive rows
before it listened, and `compaction_bytes_per_second` of 1 applied to that. Any limit prolonged such an outage. It now starts after recovery; the test is unchanged.

The harness also left each drill's added replica running. It now stops it.

## The release check

Both attempts tested a release build of the product code of 46deea5, with four runs at once on a 32-core machine. [The tool's README](../tools/blackbox/README.md) has the command.
Only the checker changed between them, in 627411c.

| Attempt | Seed and options | Verified reads | Acknowledged writes | Faults + overlapping | Result |
|---|---|---|---|---|---|
| 1 | 401 | 331,778 | 244,801 | 66 | **failed** S1 and C2, with five messages about one memory |
| 1 | 402 `--keys` | 350,058 | 255,851 | 46 | passed |
| 1 | 403 `--operations` | 330,831 | 245,518 | 38 + 34 | passed |
| 1 | 404 `--operations --keys` | 407,096 | 302,569 | 33 + 25 | passed |
| 2 | 401 | 354,715 | 263,413 | 60 | passed, with 8 unverifiable reads |
| 2 | 412 `--keys` | 380,197 | 282,052 | 49 | passed |
| 2 | 413 `--operations` | 345,019 | 259,839 | 34 + 32 | passed |
| 2 | 414 `--operations --keys` | 428,280 | 318,575 | 33 + 25 | passed |

Each run of the second attempt had kills, pauses, partitions, power loss, and old and empty disks, and skipped nothing.

The simulator found no violation in the same code: 100,000 seeds from 7,500,000 (19.0 million writes, 33.4 million reads, 3.31 million faults), and 50,000 with membership
changes from 12,000,000 (9.9, 16.9 and 1.66 million). The 38 seeds that failed before 46deea5 pass, and all 44 planted bugs are caught.

### The failure of seed 401

| Second | Replica | Event |
|---|---|---|
| 947.3 | r1-1 | An add is acknowledged. |
| 947.6 | r3-2 | Another session erases the assistant. This replica lacks the add. |
| 948.2 | r3-3 | The first session repeats the add with the same key and body. This replica lacks the first attempt, so it commits a second. |
| 949.1 | r3-2 | A third session, which read the first attempt on r1-3, updates the memory. The attempts share an ETag, so it updates the second. |

The product kept the update, and the model expected the erase to hide it. A model that wrote neither the product nor the correction reviewed both.

- **The checker was wrong.** By the conflict rules, an erase hides only what descends from an earlier add, and T1 recognizes a repeat only on a replica that holds an attempt.
- **One limit was misleading.** It said that repeating an add "after the memory was deleted does not create it again". That holds for a delete, but not for an erase, and it now says so.
  The repeat came after the acknowledgement and carried its token. An add does not wait for its token's writes, so that a cut-off region keeps taking adds.
- **The recorded history is the evidence.** Its tenant has five violations without the correction and none with it, among 8,589 verified reads.
  A seed does not fix the timing, so the second run of seed 401 need not have reached this case.
- **The checker still allows one outcome for each update.** It changes the ancestor only if the update's `created_at`, or what its replica is known to have held, rules out the attempt that was read.
  Of 24 constructed histories, it newly rejects two and newly accepts five, each of which a possible winner explains.

Two gaps remain. The checker excludes an attempt that is known to have lost on the update's replica, but does not prove that the replica held the other one.
And the reverse false alarm is possible: a client reads the later attempt, its update descends from the earlier one, and the erase hides it before any response shows it.

## Merges, timestamped keys, and the faults that the check lacked

The first release passed this check and still lost data, because the check had no such faults and restated the old rules. A model that had not read the
Rust code extended it from the written contract, before the implementation could run.

### What fails on the released binary

Each scenario ran against d1186ad, with the erase sent to its old route. For the last two rows, the requests and checks that need new fields were switched off.

| Scenario (`pytest -k`) | Result on d1186ad |
|---|---|
| `late_attempts` | A repeat with only the key restores the text that a later put had replaced. |
| `concurrent_updates` | An update of the metadata brings the old text back. |
| `write_was_lost` | The session is not told of the loss within 25 s. |
| `hostile_times` | 48 writes move `Recall-Time` 19.5 s ahead on both replicas. |
| `wrong_clocks`, a day ahead | In a later partition, with all clocks right, an erase misses an earlier put. |
| `read_error` | The start fails with `Input/output error`. |
| `last_copy` | The last of 100 acknowledged puts is still unreadable after 25 s. |
| `slow_link` | A backlog of 4.1 MB crosses a link of 10 Mbit/s 3.43 times. |
| `wrong_clocks`, a day behind | The clocks of the other region stand still, and are 2.5 s behind when the scenario reads them. |
| `full_disk` | After 11 s the replica still passes `/readyz`, and answers without what its peer offers. |

### Injecting the faults

| Fault | Choice | Rejected |
|---|---|---|
| A read error | `EXT4_IOC_MOVE_EXT` moves one block of the file to the end of the loop device, which then shrinks. The kernel fails every kind of read, and other blocks cost nothing. | The test kernel has no device mapper. `LD_PRELOAD` misses io_uring. A FUSE image would slow every run. |
| A wrong clock | A preloaded `clock_gettime` of 30 lines. OpenSSL gets it too, so that certificates are valid on a replica that is behind. | Time namespaces do not cover the wall clock, and libfaketime would be one more package on each test machine. |
| A shared link | All proxies reserve time on one shared schedule before they read more. | A limit for each connection, under which a second copy of the backlog costs no time. |

A write to the unreadable block would fail too, unlike on a disk that remaps it. So the block is restored once its file no longer has it, and is never the one that the log is filling.

### The model

A memory is no longer one entry. An update stores the fields that it read, and can reach a replica before the entries that wrote them, so the expected answer depends on
what its replica held. No response says that. The checker bounds it from below by the watermarks that the process had shown, and from above by what clients had sent,
and keeps the states that have the logged text and metadata. In one tenant, 4,051 of 4,072 entries with content had one possible state, and none had more than four.
A read must match one combination of the alternatives, which disappear once its watermark covers the entries in question.

Equal timestamps looked negligible and are not: after a future-dated version, every replica picks the time just above it. So the entries of a request can no longer be found by origin
and timestamp alone, and the model accepts either winner of a tie between fields. Equal watermarks must still give equal answers.

### Findings in the product

1. **By reading the contract:** a client that took its time from a replica that is behind could lose a retry to its own earlier write. Such attempts now all have `Recall-First-Attempt`.
2. **That fix made the retries hopeless.** After a timeout they were always "more than 500 ms old", so each failover of a session with a future-dated token ended as unknown. The age limit no longer applies to them.
3. **`error.timestamp` was not always acceptable.** For a time that was too old, it ignored future-dated versions, so the restamped attempt was refused again.
4. **Undocumented:** the entry of a late update is just above the version that it read, although its fields have the key's time. A conflict appears only once the replica holds all that its winner
   had seen. Having seen an entry includes the earlier ones of its origin.
5. **While every copy of an entry is corrupt and its loss is not declared yet**, restarted replicas serve without the later writes of its origin. The check of R4 excuses exactly that origin and interval.
6. **The refusal of a put without an embedding raced.** A put that added a client embedding in the same commit was not seen, so the second put dropped it with a 200. The drill and a run on 12 replicas both found it.
7. **A region that was a day behind moved the other region's clock** back by a day, just after the heal of 2 x 2 replicas, in one of five runs of `wrong_clocks`. A tie goes to the side that has run longer, and the two differed by only a second.
8. **False conflicts after compaction.** A replica whose clock was two hours behind listed old deletes as lost to writes that had seen them. The entries between the two had passed their retention. The fix lets the report of a future-dated loser end early, so the checker no longer requires one.

### False alarms

| Check | Wrong assumption |
|---|---|
| Conflicts | That an embedding can override a concurrent text edit. That a put is reported although its own side had updated it; the report names that update. That a tie, a second attempt or a late attempt leaves one possible winner. Those cases may now be reported, and need not be. In one of 45,425 reports, a late attempt was named although it had seen the loser; a later, concurrent put had overridden both. With wrong clocks, an erase was named instead of the future-dated put that it followed. So the checker proves that a reported write did lose, but not that the named winner is the concurrent one. |
| Timestamps | That a delete must follow an erase, that a suggested time must follow a future-dated update which a put has replaced, and that a first attempt at or below its session's token must be accepted. |
| Commit sources | That `replayed` means that nothing was written. A repeated batch of adds has it too if its replica held only an update of one of them. |
| Times | That an update's `created_at` moves to an earlier add attempt that arrives later. It keeps the one that its replica held. |
| Delete by filter | That only a greater version changes a match; a lesser update that merges does too. That it waits for its whole watermark; it waits for its assistant's winners. |
| Logs | That each process has one origin. It records a loss under a second one. |

These checks accept more than before, because the contract does: a retry may stay below a version that is not future-dated; an erase need only follow the creation of live memories;
an expired opaque key may add a second memory; and a replica with a full disk or starved compaction may refuse reads once it lags.

Harness bug: concurrent runs took the ports of each other's stopped replicas. They now lock them in one file.

### The runs on 41e4620

Seeds 511 (`--operations --keys`) and 514 (`--keys`) passed. The check of 512 first crashed on a missing import. 513 (`--python-client`) first failed on unreported conflicts, before
the checker knew that the report of a future-dated loser ends with compaction. Both recorded histories pass with the checker of 4173de8. That rule trades false reports on a slow clock
for a shorter listing of such conflicts. An entry that names its direct predecessor, also on its own origin, would show a gap exactly and need neither.

A later run on four replicas showed that the rule was incomplete. A region that restarted 40 s behind took a delete of 49 s ago for 9 s old, so neither expired nor future-dated, and
reported it across a compacted put. The first attempt let a process whose log is ahead of its clock trust no age until it had reached all members.

That hid real conflicts in 1 of 200 seeds. The second covered only deletes that compaction had passed themselves, and hid real conflicts in about 1 of 700.
Both were reverted, because a silent loss is worse than a false report. The direct predecessor in the entry remains the exact solution.

The third attempt uses no clock. Only a put ends a delete, so a delete that seems to lose to an update proves that compaction removed the put. It passed 28,000 seeds and
eight runs on four replicas. It does not cover a compacted put between a delete and another put.

## Two faults of the harness

A power loss once ended with `EIO` after the remount. Running `unshare --mount sleep 3` between the mount and the power loss reproduces it: the copied mount keeps
the shut-down file system alive, and `mount` reuses it. With the harness in its own mount namespace, the same steps pass.

A test of a lost write failed in 3 of 6 runs on a 32-core machine, because the write survived. Its partition lasted 20 to 45 ms, and the proxies poll for a reset every
50 ms, so they delivered the held bytes after the heal. They now count resets, and 12 of 12 runs pass.

## The version clock

A timestamp no longer follows the true time. The harness therefore records `Recall-Time` with every status request. A clock's lead over the true time only grows
within a process, so the readings before and after a write bound its timestamp and its default date. Ages count from the commit. Every exemption for future-dated versions is gone.

Four of the new rules were wrong, and were corrected after they had failed.

| Wrong assumption | Observation |
|---|---|
| A date follows either the own wall clock or the median. | For 0.2 s after a heal, replicas that were 40 s ahead wrote dates that were 2.4 s ahead. A replica with a wrong clock may now use any date between the two. |
| A version clock lags the true time by at most 100 ms. | At a load average of 60, starting replicas lagged by up to 170 ms. The guarantee is a message's delay. |
| A first attempt is at most 500 ms old at its commit. | Two were 502 ms old. The age now counts at the attempt's start. |
| The sample history needs no clock readings. | Without them the dates have a tolerance of 2 s, which hid a planted fault. |

Runs on 12 replicas, with an optimized build of 008bb83. That build has the version clock, but not the exact conflict reports.

| Seed and options | Verified reads | Entries | Violations |
|---|---|---|---|
| 701 | 131,381 | 67,628 | C5: missing reports |
| 702 `--keys` | 143,258 | 76,576 | C5: a reported winner that was not concurrent |
| 703 `--operations --keys` | 279,865 | 205,369 | C5: a reported winner that does not override the loser. S3: one `session_write_lost` for a session that had lost nothing. |

Log pages of that build also omit the entry of a delete by filter without a match, which `check_logs` reports as a gap.
Seed 711 on d64bb5d timed out while it waited for the complete log, probably because such an entry ended an origin.

## Exact conflict reports

Five rules of `checks/conflicts.py` and one of `check_logs` disagreed with the contract. Each new rule has planted faults in `tests/planted_faults/`.

| Wrong assumption | Now | Planted faults |
|---|---|---|
| A winner that lacked a put must report its `created_at`, even if it held an update of that put. | The update stores that value, so the winner replaced it. The report is still required if the winner saw neither. | `omit_lost_created_at`, `omit_created_at_of_a_put_with_an_unseen_update` |
| A retried delete without `superseded` was not late. | One that can have met a later delete is not required as a loser or a winner. One that certainly did must not be reported as a loser. | `report_delete_that_met_a_later_delete`, `omit_loss_to_a_retried_delete` |
| A late write may be reported as lost to an attempt that had seen it. | It may not. | `name_attempt_that_had_seen_a_late_write` |
| An erase can supersede an add that is not a timestamped retry. | Only a put, import or delete of its id can. | `mark_add_with_an_opaque_key_as_superseded_by_an_erase` |
| An update of its own earlier attempt supersedes a retried put. | It does not, as for an add. | `mark_put_that_met_its_own_update_as_superseded` |
| One request that accepts losses writes at most one unlisted entry. | Each accepted loss accounts for exactly one, on the accepting origin. | `skip_more_sequences_than_losses_and_acceptances` |

The last rule failed `test_unreadable_sector_of_the_last_copy_loses_only_its_entries` when one replica both declared and accepted all three losses.
If the other replica declared them, the unused allowance for declarations hid the error.

Runs with an optimized build of ef250c3. The first four ran side by side on 32 cores, at a load average of about 70, with every fault once.
They have the options in [the tool's README](../tools/blackbox/README.md), except that seed 814 has `--sessions 24 --rate 400 --tenants 64`.
The last two ran on 2 cores, with few tenants so that conflicts are frequent.

| Replicas | Seed and options | Verified reads | Entries | Reported conflicts checked | Violations |
|---|---|---|---|---|---|
| 3 x 4 | 811 | 122,633 | 58,204 | 1,398 | 0 |
| 3 x 4 | 812 `--keys` | 151,780 | 84,154 | 2,620 | 0 |
| 3 x 4 | 813 `--operations --keys` | 267,337 | 191,732 | 3,347 | 0 |
| 3 x 4 | 814 `--python-client` | 51,253 | 58,428 | 1,053 | 0 |
| 2 x 2 | 801 `--operations --keys --tenants 2` | 40,891 | 42,156 | 14,345 | 0 |
| 2 x 2 | 802 `--tenants 1`, 20 clock faults among 46 | 40,215 | 44,440 | 69,046 | 0 |

Seed 812 had 14 unverifiable reads, and 813 had one.

Unresolved: an earlier run had one `check_memory_times` finding, an `updated_at` that was too early. It recurred in none of these runs, although seed 802 was meant to provoke it.
Its cause is unknown, and the checker is unchanged.

Seed 821 with `--keys` on 12 replicas and f877535 had 151,506 verified reads, 82,959 entries and no violation.
