# An update whose race was open at its commit is confirmed afterwards

## Problem

Two wrong answers needed one fault each, and both came from a check that precedes the commit.

- The [ETag lock](conditional-writes.md) ends when its holder falls silent. A write that was stored before a pause or crash [was acknowledged beside the next winner](bugs/returning-write-was-second-winner.md).
- An update waits for the unknown puts of its session, but [one can still be in transit](bugs/put-in-transit-undid-update.md).

## What cannot be avoided

Both writes with one ETag can be *stored*. Let replica X get the lock, and then crash either before or after its sync. The other members have received the same messages in both runs. W4 makes them take the next write in the first run, so they take it in the second, and X's entry returns with X.

**A wrong guess** was that the second *acknowledgement* is unavoidable too, as in a partition. It is not: a single replica acknowledges nothing while it is silent, so its receipt always follows its return, when it can ask the others. In a partition both sides acknowledge before they meet.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Members remember the locks that they have granted | It excludes the second stored write too, but blocks every memory with a lock in flight until the dead replica returns or is removed. |
| Infer a rival from the parents of the entries | It takes an ordinary concurrent patch for a rival, and so withholds a right receipt. |
| Refuse an update while its session's put is on no member | That lasts an hour if the put was never stored, long after the fault. |
| The update becomes a put | It would beat concurrent deletes and updates (C3, C4). |
| Members fence the put's time in RAM | It needs a barrier in the commit thread and a lookup for every put, and a restart forgets it. |
| **Confirm after the commit** | Chosen. It adds no state to any member, and no work to other writes. |

## Decision

`write_confirmation.rs` runs between the commit and the response. Every failure there is a 504, because the write is stored.

- **ETags.** An update records the state that it matched (`FieldId::MATCHED_STATE`, 24 bytes). A repeat, or an attempt that ends over 1.5 s after it requested its lock, waits for the current holders of that lock and for the entries of all linked members. It gets 504 if another request has matched the same state. Neither 200 nor 412 would be true for it.
- **Puts in transit.** The update itself is the fence, because a member that holds it keeps its fields when the put arrives. So the replica waits until each member reports the update, and fetches what that member held then. If the put is among that, the update is executed again with its timestamped key. A repeat takes the same path, so a hedge cannot pass it.

## Result

32 clients incremented 8 counters through two regions of two replicas, 40 ms apart, and repeated every unknown outcome with its key. The replicas were paused for 3 s or killed in turn, 14 times. These are single runs of debug builds, side by side on a loaded machine.

| Build | Acknowledged | ETags with two winners | Writes left unknown for a rival | First attempt, median | Repeat, median |
|---|---|---|---|---|---|
| Before | 1,992 | 2 | 0 | 98 ms | 1 ms |
| After | 2,029 | 0 | 2 | 62 ms | 97 ms |

The first attempt's path is unchanged, so its difference is noise. Two black-box runs with all faults that need no loop device passed the [stricter C7 check](checker-changes-review.md#what-is-stricter-now).

## Cost

- A repeat of a write with an ETag takes two round trips to the farthest member instead of none, and reads the memory's later updates of other origins.
- Both winners of a partition get 504 for a repeat after the heal, because no entry shows which of them was acknowledged.
- An update of an id whose put is on no member takes its replication to all members and one more round trip. Behind a backlog of over 2 s it gets 504. Its latency was not measured.
