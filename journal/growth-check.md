# An independent check of growth under faults

A model that had not written the splits listed the promises of `docs/guarantees.md` and `docs/sharding.md`, and wrote `tools/regressions/growth/` from them. `tools/regressions/README.md` has its commands.

## The design

Each memory has one writer, which repeats a write with its timestamped key on random replicas until it is acknowledged. So a read with the token has exactly one right answer, and the check needs no model of conflicts. A read without a token is checked against the watermark of its assistant's shard. Attempts time out after 1 s, which gives about a tenth of the writes an unknown attempt.
An archive that never changes is read with the cursors of the one-shard cluster, and each page and score must stay equal.

Faults start when any replica reports a new phase, and at random times between. They are a cut-off region (which must take a write in every shard before the heal), an isolated replica, one-way cuts of random links, a pause, a kill of one replica or of a whole shard, and a wiped disk. Half of them also kill `cluster grow`.

## What ran

All runs were on one machine with a load average of 120 to 330, so they say nothing about latency.

| Runs | Result |
|---|---|
| 6 to 24 replicas, default retention: 20 runs of 500 to 2,700 writes and 800 to 3,800 checked reads, two from a cluster that 0.4.0 had created | No lost write, revived memory or wrong answer. Two wrong headers, below. |
| The same with a tombstone retention of 11 or 15 s: 15 runs. 4 to 16 replicas with 4 s: 16 runs. | No violation, apart from the errors of the check that are listed below |
| Ten backups before, in each phase of and after two splits, with exports of deletions throughout. Each was restored and compared with the history. | Right. One that was taken in a partition lacked a write, and had warned of that. With a retention of 4 s, late exports were refused. |
| Copies of a disk from before the split with old and new files, also two in a cut-off region, and after tombstones were dropped; an empty disk with old files; `restore replica` with the parent's backup | Each caught up or refused to serve its data. |
| A sibling's data directory | Refused with new files, but [started with old ones](bugs/replica-started-on-data-of-other-child.md). |
| Repeated, concurrent and contradicting `cluster grow` and `shard split`; an abandoned growth | Clear errors. `--upper` of a repeat is ignored even if it differs. |
| A member that dies for good in each phase, is removed and returns; new disks for a whole child in `activated` | The runbook works, and the removed member stops. |
| The Python client, direct and forwarded, with adds, patches, deletes by filter and erases, with and without faults | No error and no wrong answer |
| Three clients per counter that increment with ETags, through two growths without faults | No increment was lost. With 12 members on the loaded machine, many attempts reached the lock's timeout of 4 s, and about 30 of 300 calls ended as unknown. After the change that keeps one winner across a connection reset, and at a lower load, 3 of 800 did. No replica logged an unknown outcome for those, and their cause was not found. A later test found [a probable one](bugs/lock-refusal-after-the-socket-timeout.md). |

After the three fixes, six more runs of 24 replicas had no violation, two of them with a retention of 4 s.

The headers were [`Recall-Shard`](bugs/shard-header-named-the-child.md) and [`Recall-Time`](bugs/merged-read-time-before-its-token.md).

## Wrong guesses of the check

- It compared digests without their watermarks. With a short retention, a periodic erasure writes merging updates after the clients have stopped. It now audits until the watermarks are equal.
- It expected a receipt for a repeat after the history retention, where an update gets 412. Only runs with a shortened retention accept that, and stop checking a memory whose unknown write has expired.

## Not covered

Power loss, full or corrupt disks, wrong clocks, two writers of one memory under faults, imports, exports of memories, a snapshot that keeps its inodes, and two faults at once.
