# One clock orders all writes

## Problem

Release 0.2.0 dated a write by the corrected wall clock, or just above the memory's history if that was later (`retries-and-clocks.md`). So a replica could hold a timestamp that was
ahead of its own clock, and every rule needed a second case for such versions. These faults were reproduced on real processes:

- An erase with the session's token and the documented curl recipe returned 200 and did nothing, in 10 of 10 trials with one clock 30 ms ahead.
- After a stall of a second, fresh versions counted as future-dated, and retries ended as `unknown`.
- One replica that restarted two hours ahead in a cut-off region erased later writes of other regions.
- Long after such a clock was corrected, erases missed memories, and a duplicate erase deleted a later put.

## Options

| Option | Result |
|---|---|
| The hybrid logical clock of 0.1.0 | Clients could move it, it stood still after a jump, and ages were computed from it. |
| Physical time with rules for future-dated versions (0.2.0) | In a randomized model of three replicas, an earlier write won in 822 of 4,000 seeds after a wrong clock's partition had healed, and in 536 before. |
| **Set the clock forward and keep it running (chosen)** | 0 and 137 in the same model. This is Lamport's rule for physical clocks. |

The model left out tokens that are above a key, dates, starts beside a ready peer, membership, restores, opaque keys, equal timestamps and deletes by filter.
The simulator covers all of those except restores of a whole cluster, which have a test on real processes.

What each part gains by itself:

| Part | Removes |
|---|---|
| Entries, heartbeats and tokens set the clock forward | Future-dated versions, the scaled time above them, and the deletes inside an erase |
| A key must be above its token | The void erase |
| A key that is ahead waits | The last way for a client to move a clock. It waits outside the commit queue, which is first in, first out. |
| No time is advertised or consulted beside a running peer | The effect of one wrong clock, or of a new, wiped or restored member |
| Ages from checkpoints in running time | Every effect of a wall clock on retention, and the reset of ages at a restart |

## The start without a ready peer

The plan was to add the median downtime of the connected replicas to the own saved reading, or to the log's greatest timestamp. Reading that against the fault list showed three errors, all with correct clocks:

- If two of three replicas have been down for ten days, the third adds ten days to a reading that is a minute old. So each replica adds its *own* downtime, and the median of the *results* counts.
- The log's greatest timestamp is up to 2 s later than the reading, so adding the downtime to it gains that much at every such start. The log's timestamp is now only a lower bound.
- A peer's result is as old as its heartbeat, so each start would lose that much. A replica advances a report by the time since its arrival.

To save the message's delay too, a replica first kept its own result if that was within 500 ms of the median. One of 7,500 seeds (102685) then let a single clock that was 236 ms fast
outvote a correct majority, since nothing tells a fast clock from a slow link. That rule is gone. Each start of the whole cluster can now lose one message delay, which changes no order.

Of two middle values the earlier counts, because a clock that is behind is corrected at the heal and one that is ahead never is. A wall clock below its saved reading is known to be wrong, so it does not vote.
With that, one wrong clock of two moves nothing in either direction, unless it went back by less than the downtime.

The reading is in the name of an empty file. A rename needs no free space and no sync, and an older reading is harmless because its downtime is longer.

## Ages

A replica records its watermark, and what all members hold, 32 times in a retention. A third series serves the periodic purge if the erasure deadline is too short for a whole retention.
Letting that purge ignore ages would have been simpler, but would then remove content that is seconds old. The file stores each checkpoint as its changes, because old origins never change.

The price is that ages start at zero on a new disk, which keeps dead entries for one more retention.

## Other findings

- **A token's timestamp is no date.** A restored cluster took a token as older than the restore by comparing the two, which refuses every session once the version clock is ahead.
  Accepting all unverifiable tokens would hide a client that talks to the wrong cluster. A token now carries the offset in whole seconds, which is normally one zero byte.
- **A 404 is a read too.** A session that had seen a delete could update the memory on a replica without that delete, get 200, and lose. The tombstone is now among the reads that an update waits for.
- **`If-Match` compared with the wrong timestamp.** A late or merging update raises the entry's timestamp and keeps the ETag, which would refuse a retry for good. The key is compared with the field revisions instead.
- **The wall median counted unreachable members as agreeing,** which protected the order. It now gives only dates, so it is the median of the members that were heard from.

## Results

- On real processes, the void erase and the three faults after a wrong clock no longer reproduce.
- The stall has only a simulator scenario and a checker. Pausing a replica for 0.8 s under 24 writers did not reproduce it on 0.2.0 either, in 22,545 writes.
- 8,000 seeds passed after the last change, half of them with membership changes. The checkers caught all 14 planted bugs that this change added or rewrote.
- Six replicas of 0.2.0 that held an entry dated two hours ahead were upgraded one at a time. After each step a put on each replica replaced the previous one.
  The entry kept its ETag, the version clock continued two hours ahead, and new dates were right.

## Cost

The hope was a smaller product, and that was wrong. The write path lost its special cases, but starting and persisting the clock and the checkpoints is new code:
the crates' sources grew by about 600 lines, unit tests included.

While replicas of 0.2.0 remain, they accept keys that are up to 500 ms ahead, and those entries move the others' clocks by that much.
