# Bugs found with the simulator

Each has a scenario in `tools/simulator/tests/simulator/`. "Seeds" means that random runs found it.
"Script" means that a scenario did, in most cases one written after reading the code raised a doubt.

## W1: a repair hid a failed sync from a commit (script)

The log repair synced the same descriptor as the commit thread. Linux reports a failed write-back once
per descriptor. If the repair's sync took that report, the commit's sync succeeded, and frames that
never reached the device were acknowledged before the process exited. Repairs now open their own
descriptor. The first fake disk could not show this: it failed only the calling sync, and an exit was
instant.

## S3: a pruned token was served without the pruned write (seeds, 2 of 500)

A token omitted the writes that all members held, and kept the newest "to detect old disks". But origins
replicate independently, so a replica that refills an old disk can have the newest write and lack an
older one. If it then became ready by its region's majority, it served the session.

| Option | Why not |
|---|---|
| Never prune | A token grows with every restart of a replica that its session writes to. |
| Keep more writes | Makes the wrong answer rarer, and hides it from the simulator. |
| Mark a refilling disk durably | Needs another file protocol, and misses a log that recovery cut. |

A token now records that it is pruned, and a process serves such a token only when it can prove that
it holds every omitted write (`replication/src/pruning.rs`). The cost is `behind_token` in a region
that restarted while it was cut off. To keep that rare, a token is pruned only beyond 8 origins.

## R4: one disk formed a majority with an empty one (script)

"Non-empty" was judged by the current durable vector. A wiped replica copied its only reachable peer,
and the two then counted as a majority of three. It is now judged by the disk at the process's start.

## R4: a resumed replica counted as a second copy (script)

Only the tick noticed a long pause. The commit thread could run first and confirm a write that had
waited in the socket. Every access to the protocol state now checks for the pause.

## T1: the repeat of a stored write was refused (seeds, 2 of 150)

The checks for a stall and for the timestamp bounds came before the lookup of the key, and damage
during the lookup gave `repairing`. Those checks now apply only to a write that would commit, and a
failed lookup gives `unknown`.

## W5: one replayed span could fill the tails (seeds, 3 of 500)

A receiver commits a span as a whole. Log reads, joined cached spans and salvaged frames ignored the
stream window, so one commit could use up the index capacity that is reserved for local writes. With
default settings a salvaged span could be a whole segment, which is up to eight tails. All three now end at the
first frame boundary after the window.

## S6: the scrub missed both ends of files (seeds, 3 of 150)

It skipped file headers, and read the footers of runs from the page cache. It now verifies both on the
device. `evict_range` also rounds outward now, because the kernel keeps partly covered pages; the fake
disk does not model that.

## A busy loop on a full disk (script)

A merge or rebuild wakes the other threads of its kind when it starts. Jobs that kept failing woke
each other without a pause. A failed kind now waits for the next maintenance interval.

## Log compaction (review)

These came from reading the code while writing the checkers, and were fixed before the first run. The seeds and
`compaction.rs` run the paths, but no test was seen to fail without the fix.

| Bug | Fix |
|---|---|
| The compact worker took the commit worker's lock, so a slow sync blocked it. | The snapshot owns the list of segments, and the writer only extends it. Closing a segment is a request to the commit worker. |
| E3, T1: a repair took a second of silence as proof that peers had removed an entry, and wrote a skip for one that was not expired. | A peer answers with a skip if it has removed the entry. |
| E3: the replacement of a damaged skip also depended on what superseded bare entries, which not every member holds. | The map stores the skips' dependencies separately. |
| A repair that accepted a bare copy recorded no dependency, and dropped copies that arrived during its own I/O. | It records a replicated superseder, and keeps the answers apart. |
| Rows derived from a compacted log matched a restored, uncompacted log, whose dead entries then had no rows. | Runs and segment names carry a rewrite count. Two restores from diverged backups can still give equal counts. |
| A rewrite could reuse its input's name, or lose to it after a crash. | The same count. |
| E2: content that an erase hid was kept if a newer erase or put was not replicated yet. | Any replicated erase counts, for every version. |
| E2: an index run whose directory sync failed stayed on disk, in no layout. | An erasure removes such files. |
| E2: a pass loaded its snapshot before it took the request, and wrote its marker before syncing the removals. | Both orders are reversed. |
| E2: a retention longer than the deadline postponed the erasure. | The deadline takes precedence for content. |
| A replica that lacked a skip's dependencies told its peers that it had become ready. | Readiness waits for them. |

## R3: a replica that recovered on a full disk never caught up (seeds, 2 of 700)

Recovery exited when it could not write the rows of more than two tails, which is the usual state on a full disk. The
first fix kept them in one growing tail. Only a commit ended a tail, and that backlog stopped the replay that would
have made one. Recovery now ends a full tail itself.

## Input from a faulty peer (`crates/replica/tests/fuzz`)

- Frames of one incarnation under two replica names were both "next", and the commit thread panicked.
- An entry with sequence 0 parsed, but its skip did not. The parser now also rejects the greatest sequence, names
  in a skip, and a bare tombstone.
- Very large sequences in a heartbeat overflowed the count of missing entries.

## False alarms

- The model gave a repeated `[put, update]` batch the ancestry of its first attempt. The product rightly
  ties the update to the new put.
- The model did not truncate a trace at 1,000 versions.
- The fault injector counted a salvage file as a copy of a frame that the replica had logged again.
- The final write was sent within 250 ms of the end of a pause, when `stalled` is the right answer.

## The first 20,000 fresh seeds with compaction: 10 failures

| Seeds | Cause | Fix |
|---|---|---|
| 1004219 | An audit counted no row for a bare winner, so equal watermarks gave different digests. | It is refused as `catching_up`, like a read. |
| 1012083, 1014082 | Judging a peer's bare copy needed a damaged row run, whose rebuild waited for the same log repair. | The replica stops, and recovery cuts and salvages the log. |
| 1017629, 1019400 | A failed directory sync after a rename left a run in no layout, never scrubbed or removed. | The writer removes it. |
| 1003851 | The latest attempt of a request had been compacted, and hid an earlier one that was still stored. | The lookup tries each attempt. |
| 1011101, 1013511, 1019549 | The checker expected a truncated trace although compaction had left fewer than 1,000 versions. The product also applied its limit before dropping removed versions. | Both apply the limit last. |
| 1018723 | The checker knew no cause for damage when only `log/` was restored from a copy with a torn tail. The replica repaired it correctly. | The checker accepts exactly that cause. |

## Independent review of the checkers for compaction

A model that did not write them compared the checker and fault changes of "Simulate log compaction and fix what that
exposed" and "Fix four faults that fresh simulator seeds found" with `docs/guarantees.md`.

| Change | Verdict |
|---|---|
| E1, retention | Too weak: one compaction request waived the retention until the process ended. The waiver now ends with the request. |
| E1, peers | The checker requires two holders of the superseder, not all peers in contact. A new scenario checks the latter; seeds do not. |
| R3 | Too weak: it ignored compacted entries in every answer. It now does so only in the history of a trace. |
| C1, R1, R4, S1, S6, T1, W1 | As strict. Each accepts a bare or removed entry only after E1 has checked its rewrite. |
| E2 to E4 | Correct but partial. Only scenarios check the erasure deadline, reads of other assistants during a heal, and the factor of two. |
| Destructive faults | As strict. A restored log with a torn tail is real damage. Like a flipped bit, it excuses every later damage report of that node, but the repair and the final audit are still required. |

Each of the five product fixes from the 20,000 fresh seeds has a scenario in `compaction.rs` or `damage.rs`. All five
scenarios failed with the fixes reverted.

The fix for 1012083 was too narrow. In seed 1049045, the only failure of the next 50,000, two replicas each had damaged rows and a
damaged log, so neither could look up the entry that the other asked for. The rule is now that any repair which stays unanswered
while a damaged row run waits for it ends in recovery, if all members are in contact; without that condition, a scenario showed a cut-off replica stopping.

## The first 100,000 fresh seeds

| Seeds | Cause | Fix |
|---|---|---|
| 2015226, 2087256 | A dead version's direct superseder was removed, and the final one lay after the erasure's end. An index that was rebuilt meanwhile kept the version as a winner of that range. | The erasure merges the index up to the end of the rows that it scanned. |
| 2010168 | Both copies of one batch were damaged, in different entries. The fault model forbids that, but took a salvage file that lacked the batch's first entry for an intact copy. | The model checks that sequences continue. The product could in principle join the two halves, and does not. |
| 2046691, 2058560 | The probe write came milliseconds after the heal, while an earlier write still filled a queue of 512 bytes. | After `overloaded` only, the probe is repeated once, a second later. |

A model that did not write the last two changes compared them with `docs/guarantees.md`.

- **`list_frames`: as strict.** It counts fewer frames as intact, which tightens the W1 and R2 checks that use it. The fault that it
  newly excludes, damage to both copies of one batch, exceeds W1's one disk. The same commit added it to the documented limits.
- **W4 probe: as strict after a heal, too weak elsewhere.** A full queue may refuse a write, and the repeat must succeed. But
  `check_partitioned_writes` and `check_region_crossings` share the repeat, although their idle cluster has no cause for `overloaded`.

The fixes for the erasure and for the delete by filter after an erase have scenarios in `compaction.rs` and `conflicts.rs`. Both
failed with the fixes reverted. The W3 checker accepts the tombstone of an erased match, so seeds do not cover the second fix.

Following that review, the probe is repeated only directly after the heal.

The next 100,000 seeds had one failure, 3079632: another row run that was in no layout, so the scrub never saw its flipped bit. Removing
such files at each failure site had been too narrow. Each scrub pass now removes every run that is neither published nor being written.

The third 100,000 had two. In 4004960 only `log/` was restored, from a copy that had diverged and been rewritten equally often, so the
rows seemed to match it and the audit failed. A run now also records a hash of the rewritten segments' shapes; a diverged copy with more
rewrites can still pass. In 4006031 the simulator's one request thread was still working through its queue on a 40 ms disk. The 60 s limit
now covers the replicas' state, and the queue must keep shrinking afterwards.

The fourth 100,000 had one failure, 5024014, which was that remaining case. Counts and hashes cannot express descent. A segment now lists
each process's last rewrite among its ancestors, and a run names the latest rewrite that it reflects.

The fifth 100,000 (from 6000000) had no failure. An independent review found the new convergence wait as strict as R3, and noted that it
does not bound how slowly the request queue drains.

## The first 25,000 seeds with membership changes: 12 failures

| Seeds | Cause | Fix |
|---|---|---|
| 9102288, 9122637 (M1) | A damaged entry had no other copy, which a repair concludes only in contact with all members. The same damage hid a removal, so it waited for a removed member for ever. Loading past a damaged entry fixed both seeds, but not a damaged removal in the same segment, or damaged rows. | Heartbeats list the removed members. While its own entries are hidden, a replica neither links to those nor waits for them in a repair, and refuses writes. |
| 9117521 (S3) | Member A added N, and only N received the addition. N confirmed A's writes. A died and was removed with `force`, so the others, who had never heard of N, took those writes for lost. | They cannot tell this from a real loss, so it is a documented limit. But the conclusion outlived its premise: it now ends when a member is added or a peer reports the write. |
| 9115877 (E1) | The checker was wrong. A new member's configuration omits removed members, and the checker knew only removals in the member's own log. Both peers held the removal. | It also accepts a removed member that the configuration omits, unless the replica listed it before it held the superseder. |
| Eight seeds (E3) | The checker was wrong. It called a disk current if it held all that it had ever held, which is true of a new member's empty disk. These members became ready under R4 before they had the earlier history, and rightly stopped at a skip. | A disk is also not current while it lacks an entry that a skip depended on before the rewriting replica counted that member. |

The S3 checker had no notion of a lost write. It now checks each range that a replica takes for lost: the replica holds a removal without a drain, and no member
that it knows holds a part. Only those ranges may be missing from a read. Not counting N as a second copy until two older members hold its addition was rejected,
because the survivor of a pair could then never replace its peer.

Five of the E3 seeds show a weakness that R4 permits and that wiped disks share: a half-filled disk counts as non-empty after a restart, so it can be, or be part of,
its region's majority. A durable mark on a filling disk would close that.

Each kind except E1 has a scenario in `membership.rs`.

## The next 20,000 seeds with membership changes: one failure

In 9305727 (M1), member B wrote the removal of A, which was never acknowledged or copied, because it followed a damaged entry. B's greeting told A that it was removed.
B's recovery then discarded the damaged entry and the later ones of that origin, the removal among them. All members listed A again, but A kept its removal in memory.
It served nothing and refused a drain, and the other modes refuse a member that is in contact. Only stopping A would have ended that.

A removal that a replica knows only from greetings now ends once each reporter has greeted it without the removal or was removed itself, and all members are in contact.
No holder of the removal accepts a link, so this asks for more than a restart does. A removal in the replica's own log stays final. Ending it at the reporter's next greeting
was rejected, because one wiped disk would then let a removed replica serve. `membership.rs` has a scenario for each of the two cases.

## S3: all older members forget an addition (seeds, 2 of 30,000)

In 9408081 and 9424290 a member is added to two others, and both of those then restart with an empty or old disk. Neither knows of the
addition, so each has "heard from all members" and serves a token whose omitted write only the new member holds. In the second they also took
a write for lost. [token-dependencies.md](token-dependencies.md) has the fix, which replaces the one for pruned tokens above.

## R4: a partly filled disk counted after a restart (review of the E3 seeds)

The commit worker now creates `log/filling` before the first append of a replica that is not ready, and removes it once the replica is. It is in
`log/`, so a copy of that directory carries it. Creating it at the start would have failed on a full disk, and cost every new cluster two syncs.
The opposite marker, "was ready once", would have survived a recovery that cuts the log to nothing.

`restore replica` sets it too, since a backup lacks what the lost disk confirmed. `restore cluster` does not: that log is the whole cluster's state.
The R4 checker keeps its own flag with the disk image, and without the fix it fails at seed 125. The cost is more waiting: the simulated operator had to
start a dead member on an empty disk 61 times in 200 seeds, against 118 in 500 before.

## Five gaps in the checkers (independent review)

| Checker | Gap | Now |
|---|---|---|
| R4 | It used the replica's own member list. | It derives the list from the configuration and the model's log. A removed peer is no contact. |
| M1 | One bit flip ended it for that node. | A change is excused only if it was stored before the start, and while the replica reports hidden changes. |
| M2 | Any node that had ever held the entries counted. | Two linked processes must hold them at one tick after the leaver stopped. Neither may be removed in its log, or have left before. |
| C2 | Only running replicas counted as holders of a read version. | A stopped member's disk counts too. |
| S1 | A log page could list reserved entries. | It must omit them. |

The reads of scenarios did not pass through the S3 checker either, which a planted bug showed. The same bug showed that one new scenario passed for the
wrong reason: damage to the very first entry leaves an empty log, which is not ready anyway.

## A member list that no operator can get

Seed 9539857, one of 40,000, never acknowledged a drain. The member had written its own removal behind a partition. The simulated operator
then configured a new member from that replica's list, which omits itself, and the two members that knew it died. Nobody was left to contact it.
The product refuses `GET /v1/members` on a leaving replica, so the fault was in the simulated operator. Its list now always has its source. Lists
from replicas that are catching up are still used, although the route refuses those too.

A review found that the end state is still reachable with valid lists: a ready peer that holds the unconfirmed removal also omits the name. If that peer and
all other older members are then lost, a repeat gets `not_found`. The drained replica serves nothing and no write is lost, which a scenario now checks.
It was a documented limit until a random seed reported it (see below). Accepting the removal of an unknown name would hide a mistyped one, and could remove a running member
without a drain.

## A bare repeat hid a member change

Seed 9637913, one of 50,000, violated M1. An addition had been repeated, so several entries had its id. A replica held a whole one, then
received a greater one that its source had made bare, and restarted before the last repeat arrived. A start reads only the greatest version in each run,
so it forgot the member. It could have forgotten a removal in the same way.

Reading every version would not be enough, since the replica may compact its own whole copy too. Entries of keys and members are now never compacted.
The checkers of E2 and E4 exempt them, that of E1 requires them to stay whole, and that of M1 no longer excuses a compacted change.

## A removal that no member can acknowledge

Seed 9709714, one of 50,000, failed M1's demand for progress. A ready replica removed a dead member without a confirmation, two new members were configured from lists
that omit the name, and every member that knew it was then lost or removed. Repeats of the removal got `not_found` for good. No write was lost, but the name was not reserved.

The members are the configured ones, plus logged additions, minus logged removals. No entry adds an initial member, so only configurations carry its name, and
`cluster add` made an unconfirmed removal permanent by copying one replica's list into a file.

| Option | Result |
|---|---|
| `force` accepts an unknown name | It hides a mistyped name. |
| The new file lists the removed names as final | On paper: if the removal is lost elsewhere, the replica serves again while the new member refuses it for ever. Logging it again would bypass M2. |
| The new file lists them as names that a removal accepts | On paper: the new member never dials a drained replica that holds the only copy of its own removal, so that drain still cannot finish. |
| The route lists a member until its removal has two copies | It needs the position of each removal entry, which the set of changes does not keep. The answering replica can also have an old disk. |
| **`cluster add` also keeps the members of the local files** | Chosen. Those files already change only after an acknowledgement, so no format or route changes. It also covers an acknowledged addition that the answering replica lacks. |

Only members that every local file lists count, because the directory of an abandoned addition lists itself. The command and the simulated operator both call
`merge_member_lists`, which replaces the operator's special case for a list without its source.

The cost: after a removal that bypassed those files, a new member starts like an empty disk with an old list. It dials the removed replica until the removal
arrives, and cannot take its address. `cluster add` then prints the command that updates the files.

A changed configuration changes a seed's schedule, so that 9709714 passes shows little. Two scenarios reach the state directly, with a drained and with a
dead member. Both violate M1 under the planted bug `recorded-members-ignored`.

Seeds 10,000,000 to 10,002,999 have no violation, with 7,669 acknowledged additions and 9,008 removals. To search for neighbouring cases, 3,000 seeds from 10,050,000
ran with temporary parameters: 2 to 4 initial members, at most 300 to 800 ms between faults, and twice the maximum weight for membership faults. They had no violation either,
with 16,347 additions and 14,118 removals. Both samples are small against a failure rate of 1 in 50,000.

## A repaired delete that depended on a put

Once compaction kept each id's latest delete, E1 required the skip of a removed delete to depend on a later delete. Ten of 50,000 seeds from 10,100,000 violated that,
as did 28 of about 41,000 from 7,400,000. In the ten that were traced, a damaged delete was repaired by a peer that had already removed it, and that peer's skip named only
the greatest version, a put. A replica that was refilled from the repaired log could then have exported its deletions without either delete.
The skip now also depends on the greatest delete. The rule had been added to compaction alone, although repair builds skips too.

## Merged updates, timestamped keys and bounded time

The first five rows came from comparing the code with the contract while writing the checkers. The others are failed seeds.

| Fault | Cause | Fix |
|---|---|---|
| A repeated batch of an update and a put of one id ended with the update's text. | Compaction had removed the update, so the batch ran again. The update then read the batch's own put, whose timestamp is equal and not later. | A put with an equal timestamp counts as later. |
| Two attempts of a text update had one ETag, but only one had an embedding. | Each inherits the embedding's kind from the state that it read. | Inheriting no embedding is recorded as a write of that field. |
| A retry was acknowledged below its own session's put. | Under a wrong clock its time was below the token's, and the replica took that put for a later write. | Clients send `Recall-First-Attempt` with every attempt of such a key. Refusing on the replica instead would also refuse harmless late repeats. |
| An update of a repeated add was erased without a conflict. | Its own creation was compared with the erase. | The earliest add counts. |
| A write was marked as lost to an erase whose replica held it. | The erase named only live memories as parents, and had a lower timestamp than the erase before it. | It names tombstones too. |
| A periodic purge removed content seconds after it was written. | Any timestamp ahead of the clock counted as future-dated. | Only one beyond the clock bound does. |
| Sequential writes were reported as conflicts, in about a quarter of the first 100 seeds. | Compaction had removed the entry that linked them. | See below. |
| A retry that stayed below a write of the same origin was not reported. | Histories with one origin were not examined. | They are, unless their sequences ascend with their versions. |
| A late update that had written no field was reported, as was a batch that patched metadata which it had replaced. | | Neither is a conflict. |
| A write was marked as lost to a retry that was over 64 versions late (1 of 12,000 seeds). | The search for the retry's ancestors ended before its parent. | It starts at the greatest parent. Seed 2000795 showed that it must also go back up for a late ancestor's parent. |

Conflict detection follows parents, so it needs the entries between two writes.

| Option, on paper unless chosen | Result |
|---|---|
| Report only if the winner is within the retention | Still wrong: a new text edit is the first remaining overrider of an old one. |
| Stop at the entries that skips depend on | Needs no clock, but one late retry would hide an hour of its origin's conflicts. |
| Name every head as a parent, also of the own origin, and stop at a missing one | Exact. It costs 16 bytes in most overwrites, and needs the session's parents stored apart. |
| **Omit a write once it and a greater version are older than the retention** | Chosen. It is compaction's own rule. After a clock has been ahead by more than the retention, a report can still be false, which C5's checker accepts. |

A review showed that this rule alone hides every conflict of a partition that outlasts the retention. Counting a row's age from its arrival is unsound
on paper, because a refilled replica receives old histories with gaps. Instead, a header now goes only once all members have held its superseder for the
retention, and a write is omitted only if a skip also depends on a greater version. After a restart, the list again selects by timestamp alone.

The first 12,000 seeds also had 35 failures that were attributed to the checkers. C5 demanded reports that this rule omits, and E4 counted an entry that
a repair had given up as a superseder.

The next run, of several times that size, showed demands that no replica can meet:

- C5 required a report while the watermark lacked an entry that the writers had seen, and for an expired write whose first winner had expired too.
- C5 took an add for sequential with an import of its id, because its replica held that import.
- C4 required `embedding_mismatch` from a put that had seen only a header-only entry.
- T1 required a receipt for the frame after a lost entry, although nothing shows whether that entry was part of it.

C4 at first also excused a put that dropped a client embedding which had arrived while it waited for its commit. That was a wrong guess: the black-box
check reported the same race. Such a put is now planned again, and the excuse is gone.

One case is not reported. A retried update whose fields were all overridden on its own replica writes none, so its entry cannot show that it lost.
Its replica had seen the winner, so the two are not concurrent.

## Lost entries

Runs of tens of thousands of seeds found these after the [handling of lost entries](lost-entries.md) was added. Many needed no last-copy fault: ordinary corruption of an
unacknowledged write takes the same path.

| Fault | Cause | Fix |
|---|---|---|
| Two repairs never finished (1105235, 1108616). | Before writing a successor, each waited for the other replica's versions of the memory, which lay behind that one's own lost entry. | See below. |
| A repair refused every copy (1100702). | A header-only copy needs proof that the entry is dead, and the sibling that gave it was in the same unreadable sector. | The proof uses the copies that have arrived. |
| An erasure left dead text (1105009). | An unreadable sibling counted as live. | The erasure waits for the repair. |
| An intact entry was declared lost (1105597). | The last entry of its batch was corrupt and ended with padding, so the batch passed for a torn write. | The synced sequences overrule that guess. |
| A salvage file stayed forever, which also blocked erasure and drains (1129313, 13122529). | Part of a torn frame preceded an intact frame of another origin, and was neither committed nor discarded. | It is discarded once all members lack the rest. |
| A skip lost a frame boundary (1115904, 1156958). | A peer shortened a salvaged skip to the requested sequence. | It sends the whole skip. |
| An entry was declared lost that a member held (13110466, and a scenario). | The replica had lost that member's addition, or had not yet committed it again. | Intact salvaged entries are applied first. With a sign of an unknown member, the decision waits until 30 s after the start. |
| A removal was in force on one replica only (13106305). | Its entry was replaced by a delete, although that replica had the change in memory. | Keys and member changes are written again from memory. A start reads all their versions, so such a delete hides no repeat. |
| The cluster never became ready (14006382). | The decision on a lost entry waited for removed members, whose removals were in the salvage file behind that entry. | It does not wait for a member whose synced removal is in a salvage file. |
| A repair and a salvage waited for each other (14105832). | A header-only copy needed a superseder in some peer's log, and the only peer could not refill its log before that repair. | While a peer salvages, a superseder in the replica's own log suffices. |
| Acknowledged writes were declared lost although a new member held them (14213946). | Its addition was corrupt too. That sign of an unknown member had been left out as too rare. | It counts now, and a peer's copy of a change is applied before its segment is rewritten. |

| Option for the waiting repairs, on paper unless chosen | Result |
|---|---|
| A timeout | After a long partition, one flipped bit in an unacknowledged update would undo the acknowledged updates in the backlog. |
| Omit the versions behind a lost entry of the same origin | A corrupt entry also blocks the streams of other origins in its segment. |
| **A replica whose own repair waits for entries names no versions** | Chosen. No cycle remains, and an acknowledged update is at risk only if both of its holders wait too. |

Five causes were in the checkers:

- S7 took an entry for gone after its only stored copy was destroyed, although it had been shipped from memory and stored again.
- S7 counted a segment as a copy while a corrupt rewrite was about to replace it (1205945).
- S7 counted the intact part of a peer's torn frame as a copy, although recovery discards it (14218481).
- C4 did not know the ETag of a restored memory.
- M1 required a member change to be in force after it was declared lost.

A changed product changes a seed's schedule, so a passing seed shows little. The first four faults and the rewriting of a key have tests that build the state directly.
So have the torn frame and the last three faults, in `repairs.rs`, each with a planted bug. The shortened skip has only its seeds.

## The long runs of format 2

The first 12,000 seeds had 47 failures, and the next 15,000 had 12. The rate then fell to about one in 10,000, mostly in the handling of lost entries and in conflict reports.
One checker was relaxed wrongly on the way: a put that dropped a client embedding was excused as "checked on arrival", until the black-box check found the same race. With the
check restored, the first fix turned out to be incomplete, because a late write in the same commit cleared its mark.

On 41e4620, seeds 2,300,000 to 2,399,999 and 14,300,000 to 14,349,999 passed at their first run.

## The long runs of format 3

Each range has 20,000 seeds, and 10,000 with membership changes from 8,000,000 higher. Each was new for its build.

| First seed | Failures |
|---|---|
| 400,000 | 9 |
| 500,000 | 8; one after the fixes below |
| 600,000 | 3 |
| 706,000, with 6,000 of each kind | 1 |

| Finding | Wrong part | Change |
|---|---|---|
| A corrupt `ages` file stayed corrupt on an idle replica. | Product | It is written at each save. |
| Of writes with equal timestamps, the named winner had seen the loser, or was a delete that had met a later delete. | Product | A report names the tied write that the survivor replaced. Such a delete is no candidate. |
| A late delete over a corrupt memory had `superseded`, but no report. | Product | Its upper bound of the replaced position is resolved through its parents. |
| A loss was declared while a peer's salvage file had the entry. The request named the origin's replica `unknown`. | Product | The lookup uses the incarnation. |
| A session was told of another's lost write, because its ranges were joined before its own write was acknowledged. | Product | The next request joins them. |
| E1 forgot what a machine had held before its disk was replaced by an old copy. C5 demanded reports that had aged under another winner. S7 had no model of a recovered entry. | Checkers | |
| An unreadable sector left an entry's only byte in it unchanged. Partial restores in several steps could cover a torn tail. | Simulator | |

Seed 8,503,299 was a fault of the simulator, and is unrelated to 8,708,270, which has the same symptom. It was traced on a001039, where it passes but still has that state.
An unreadable sector destroys entry 164 of `b1` on both replicas. On `a0`, entry 165 starts at file offset 3,583, so only its first byte is in that sector, and a debugger shows that this byte of its checksum is `0xaa`.
The simulator used to fill such a sector with `0xaa`, so the checker counted an intact copy that no replica could read. The replicas were right to declare it lost.
A review found four of these checker changes too wide, and one report that could name a lower write as the winner. All five were narrowed.

**Open**

| Seed | Violation |
|---|---|
| 8,500,411 | C5. A late put is reported as lost to a later attempt of its superseder, which had held it, while the attempt that it met has not arrived. The report should wait for that attempt. |
| 408,395 and 8,402,346 | Traffic. Two replicas of a region pull one origin for five minutes after a slow relay has recovered. Ending the exclusion once the relay holds all that is offered passed both seeds, but failed `a_slow_relay_delays_no_other_replica`, and was reverted. |
| 8,708,270 | S7. An entry is declared lost although the checker counts a copy. Not diagnosed. |
| 601,936 | W4. A write after the heal is refused with `index_backlog`, 2 ms after the peer's flush had ended that backlog. |
| 8,602,471 | S6. Three repairs stay pending for 60 s, although their requests are refused in every round. Not diagnosed. |
| 8,609,663 | E2. A requested compaction is at 81% after 60 s. Not diagnosed. |

**Diagnoses of these and four later seeds, from their logs on a001039**

| Seed | Cause |
|---|---|
| 8,602,471 | A [deadlock's timeout](bugs/repair-deadlock-in-large-cluster.md) never expired. |
| 408,395, 8,402,346 and 15,015,328 | A [replaced relay](bugs/replaced-relay-kept-fetching.md) kept fetching. |
| 8,500,411 and 3,005,363 | A report [named a later attempt](bugs/report-named-later-attempt.md) of the winner. |
| 601,936 | The checker ignored [a report in transit](bugs/checker-ignored-backlog-report-in-transit.md). |
| 8,708,270 | One original member had written two additions, and got an empty disk. The other knew them only from greetings, and restarted. It declared an entry lost 0.3 s later, before the added members, which held it, had connected. |
| 15,001,982 | A token had merged its session's writes into the range 21 to 135. That covered entry 123, an unacknowledged write of another session whose only copy was then corrupted. |
| 15,004,750 | The last entry of a batch was lost, and its repair restored the batch's put in the next generation. A repeat of the batch took that generation for its own, so it had no effect and was [not marked as superseded](bugs/repeat-below-own-repair.md). |
| 8,609,663 | No hang. The seed limits a compaction's plan to 64 bytes, where the product's minimum is 1 MiB, so the purge scanned all rows again for each of over 89 rewrites. With a longer timeout in a copy of the checker, it ended 5 s after the limit of 60 s. That limit is unchanged, and `a_purge_of_more_garbage_than_a_plan_holds_stays_within_the_limit` covers the rescans. |

## The long run of format 4

13 of 40,000 new seeds failed, and two of a shorter run. The last four rows come from runs during their fixes.

| Seed | Wrong part | Cause |
|---|---|---|
| 5,015,939 (E1) | Product | A crash [before the first `ages` file](bugs/first-clock-file-aged-entries.md) made all entries as old as the disk. |
| 8,002,214 (W3) | Product | A parent was [given up on old reports](bugs/parent-of-unannounced-origin.md). |
| 18,006,066 (C5) | Product | A report [waited for an update](bugs/late-report-waited-for-any-parent.md) that could not change it. |
| 5,016,818 and 5,018,029 (C5) | Checker | The same wait, where no replica can avoid it. |
| 5,009,289 (S7) | Checker | An entry that was [stored again](bugs/checker-kept-stored-entry-as-lost.md) counted as lost. |
| 18,005,793 (E1) | Checker | It [forgot](bugs/checker-forgot-ages-of-old-disk.md) which members an old disk had waited for. |
| 20,000,103, 21,000,387 and 3,105,521 (C5) | Product | Two [incomplete versions of a fix](bugs/late-delete-of-erased-put.md) for late deletes. |
| 21,004,297 and 22,000,899 (E1) | Checker | The first [fix for 5,009,289](bugs/checker-kept-stored-entry-as-lost.md) was too strict. |
| 3,100,716 (E1) | Product | [Both `ages` files](bugs/lost-ages-shorten-retention.md) were corrupt. |
| 24,001,057 (C5) | Product | A report [ended early](bugs/kept-update-report-ends-early.md). |

## 50,000 seeds on 6ef77af

Of 30,000 seeds from 6,000,000, eight failed, and of 20,000 with membership changes from 30,000,000, two. Models diagnosed them from the logs and the code. Each linked file says whether its bug was fixed. Other changes moved the schedules of the E1, C2 and checker seeds, which now pass even without their repairs, so scenarios that fail without them confirm those diagnoses.

| Seed | Wrong part | Cause | Repair |
|---|---|---|---|
| 6,012,656 (R3) | Product | A [repair and a salvage wait for each other](bugs/repair-and-salvage-deadlock.md). | See that file. |
| 6,016,551 (S7) | Product | A repair [restored an older version](bugs/repair-restores-unflushed-older-version.md). | See that file. |
| 6,016,918 (R3) | Product | A [lost acceptance](bugs/lost-acceptance-is-not-rewritten.md) stayed in force on only one replica. | See that file. |
| 6,017,321 (E1) | Product | Both `ages` files [were unreadable](bugs/lost-ages-shorten-retention.md), as in seed 3,100,716. | See that file. |
| 6,020,727 (E1) | Product | No `ages` file [could ever be written](bugs/unwritten-ages-shorten-retention.md). | See that file. |
| 30,013,516 (R1) | Both | A replica [copied a replaced update](bugs/replaced-update-is-copied-again.md) under an origin that the checker does not model. | See that file. |
| 6,012,141 and 6,029,908 (S7) | Checker | It took an [entry that was never replicated](bugs/checker-took-unreplicated-entry-for-winner.md) for the winner. | See that file. |
| 6,010,317 (C2) | Checker | It counted an [old disk that no replica could know of](bugs/checker-counted-unreported-old-disk.md). | See that file. |
| 30,017,310 (E1) | Checker | It forgot a [removal that was in a salvage file](bugs/checker-forgot-salvaged-removal.md). | See that file. |

A review led to two stricter checks. S7 accepts a state above a repair's delete only if it has an update that the repair lacked. C5 refuses a report that an imported text has lost while reads return it.
The latter compares only values. For a text that is no longer live, `find_protection` still follows the product's order, so it is no independent check of the named winner.

## The last run of 50,000 seeds

This run used the product code of release 0.4.0, and new seeds. Of 30,000 from 7,200,000, two failed, and of 20,000 with membership changes from 32,000,000, two.
A model diagnosed them from the logs and the code, and reproduced all but the last in a direct scenario.

| Seed | Wrong part | Cause |
|---|---|---|
| 32,010,270 (S6) | Product | A [torn write on a full disk](bugs/torn-write-counted-as-damage.md) is counted as damage, which raises a false alert. |
| 7,205,878 (R4) | Checker | It [reads a replica's links after the tick](bugs/checker-reads-links-after-tick.md) in which that replica became ready and closed the last one. |
| 32,005,626 (C4) | Checker | Its model [keeps a patch](bugs/checker-keeps-patch-after-recovered-put.md) that a recovered put has replaced. |
| 7,228,830 (C5) | Checker | It [refuses a winner](bugs/checker-refuses-tie-with-removed-erase.md) that has the timestamp of a removed erase. |

A fix after the previous run added the product's bug. The three faults of the checkers are in older code.
None is repaired, so these seeds still fail, and their tests are expected to fail. A seed ends at its first violation, so the remainder of each was not checked.

## The seeds after batching and shards

Batching, idle ticks and the new conflict windows changed every schedule, so the four seeds above now pass for no good reason. Each of them has a scenario, and the tie of 7,228,830 is fixed.
Six seeds failed during that work. A model reproduced five on their own builds and diagnosed them, and compared the code with release 0.4.0. It did not run the scenarios on that release.

| Seed | Wrong part | Age | Cause |
|---|---|---|---|
| 5,301,729 (C2) | Product | Old | A [read of a late attempt](bugs/read-of-late-attempt-left-the-token.md) left the token too early. Fixed. |
| 950,082 (traffic) | Product | Old | A [removed head](bugs/removed-head-requested-forever.md) was requested forever. Fixed. |
| 5,400,992 (C5) | Product | Old, but the list now differs from the trace | The [removal of an erase](bugs/removed-erase-made-a-conflict.md) made a false conflict. Fixed within one origin. |
| 941,318 (S3) | Product | Old | A token [covered an unreplicated loss](bugs/concurrent-writes-cover-unreplicated-loss.md). Open. |
| 720,140 (R5) | Checker | Old | It [missed a backlog](bugs/checker-missed-backlog-without-links.md) that no heartbeat had announced. Fixed. |
| 59 (traffic) | Product | New | Not reproduced. Its build lacked efb1cf7, which fixes that symptom: an idle replica kept a replacement source. |

Three scenarios had begun to wait 40 ms between conflicting writes in two regions. The guarantees promise the order from one message delay on, so they now wait exactly those 30 ms.
`a_recovered_put_replaces_a_patch_of_the_restored_version` holds the refill back, but still requires both the repair and the recovery before its expected failure, so it lost no strictness.

**New seeds.** None of these 19,000 failed. At the rate of release 0.4.0, one or two would have. Before them, 823f425 ran seeds from 1,100,000 and 9,100,000 for 36 CPU-minutes without a failure, but their number was not recorded.

| Build | Ordinary seeds | With membership changes |
|---|---|---|
| 62fa767 with the fixes above, except that of the erase | 500 each from 1,300,000 and 1,400,000 | 250 each from 9,300,000 and 9,400,000 |
| 62fa767 with all of them | 6,100 from 1,500,000, and 4,200 from 1,600,000 | 4,200 from 9,500,000, and 3,000 from 9,600,000 |

**Planted bugs.** Of the 54 patches that were edited since release 0.4.0, 53 were caught. The other one named a scenario that had been renamed, and is caught under the new name. The dry run now checks those names.

**Known failures.** These messages come from scenarios that are expected to fail, so a seed with one of them may have the same cause.

| Message | Cause |
|---|---|
| R4: `is ready with the contacts {}` | The checker [reads the links after the tick](bugs/checker-reads-links-after-tick.md). |
| C4: `the trace of` | The checker [keeps a replaced patch](bugs/checker-keeps-patch-after-recovered-put.md). |
| S6: `found damage that no fault caused` | A [torn write on a full disk](bugs/torn-write-counted-as-damage.md) counts as damage. |

Seeds can also reach S3 with `reports [LostWrite` for an [unreplicated loss](bugs/concurrent-writes-cover-unreplicated-loss.md), and C5 with `but does not list it` after the [removal of an erase](bugs/removed-erase-made-a-conflict.md).

At 0f6d923, none of 8,000 seeds from 2,100,000 and 4,000 from 41,000,000 failed.
