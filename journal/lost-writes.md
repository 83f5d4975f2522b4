# Telling a session that its write is lost

## Problem

After both disks of a cut-off region were replaced, a session that had written there got a retryable `behind_token` for good. After a forced removal it silently continued without the write instead.

## Options

| Option | Result |
|---|---|
| Decide from the latest heartbeats | Wrong. For up to 2 s, a link to a member's previous process hides its new origin. A scenario shows it. |
| Keep the suspects and the lost ranges, and report from them | The first request is still refused, and a cached conclusion must be withdrawn when a member appears. |
| **One barrier for each refused request** | Chosen. It has no state beyond the heartbeat's round number, and runs only if all members are connected and none has reported the write. |

The response carries the token with that origin rolled back to the last surviving sequence. A new session would be simpler, but would give up the session's other writes.

Three holders do not show in a version vector, and each blocks the report: a salvage file, frames that wait for a commit, and a member that all others have forgotten after a restore.
For the last, a token carries the number of members that its replicas knew. A replica that knows fewer reports a loss only after the forced removal of the write's origin.
A member that was added after the session's last request leaves no trace in its token, so nothing can cover that case.

## A lost write that is not the session's latest

A token named only the last write on each origin. If every copy of an earlier one was corrupt, the session got 404.

| Option | Result |
|---|---|
| List every sequence | Exact, but the token has no bound. Not built. |
| Link each entry to its session's previous one | Every entry grows, a loss needs a scan of the log, and compaction removes the links. Not built. |
| A mask of the sequences modulo 64 | A long session fills it, and concurrent tokens no longer include each other. Not built. |
| **The first and last sequence on each origin, and a 64-bit Bloom filter of the assistants** | Chosen. A count of the reported losses in the token makes the error occur once. |

The first version covered only the listed origins. The S3 checker, once it demanded a report for every lost entry of a session, found the omitted ones.
A name from a corrupt entry could hide the loss, so one wrong byte of the assistant is corrected from the checksum, and an illegible name matches every session.

The price is false reports. In 4 of 6,800 seeds an unacknowledged write was destroyed, and a session that had lost nothing was told of it. The checker rejects that, and was not weakened.
Such an entry was never on a second replica, which two changes use:

- **Ranges instead of one first and last sequence.** A write starts as a range of its own, and a replica joins two ranges only if it holds both and knows no loss between them. A write after an
  unreplicated loss is acknowledged only once that loss is declared, so the loss never gets into a range. Adjusting the count of reported losses at each acknowledgement was rejected without a build,
  because merging two concurrent tokens would span the gap again.
- **An omitted origin matches only a loss that every member had held.** A token omits no other write. The loss record stores this, and an origin with any other loss stays listed.
  The first version asked only whether a stored entry depended on the lost one. A review found two silent cases in it: an omission concurrent with the declaration, and a later omission,
  which lowered the number of matching losses below the token's count and so hid the next one. Evaluating the dependency at each lookup would close both, but brings back the false reports.

The next 16,800 seeds, which included those four, had no false report. One remains possible: a replicated write of another session, lost on all members, between two writes of this one.
An unreadable sector says nothing about its writer, so no bounded token can exclude that and still report every real loss.

**Concurrent tokens.** A client drops a token that the others include. With ranges, it keeps five for each origin instead of two, and drops those within the oldest, joined range.
If a later token covers several of the kept ranges, the replica no longer needs that join, and a dropped write is in no range. Its loss would then go unreported. This was found by reading, and is not fixed.
