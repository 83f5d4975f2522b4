# Making abandoned attempts harmless

## Problem

Attempts of one put on two replicas get different timestamps. `Recall-After` orders a retry after the first attempt, but
two cases remain in which the client is told about the *earlier* entry, updates it, and then loses that update to the later
duplicate:

1. A hedge commits after the first attempt was acknowledged.
2. A third attempt finds the first one's entry and returns its receipt, while the second is committed elsewhere.

## Options

| Option | Why not |
|---|---|
| Treat duplicates as one operation with the smallest timestamp | The arrival of the earlier duplicate would lower the winner and revive a version that it had superseded. |
| Lift a later update's generation above the open attempts | Only that session knows the bound, and the lifted update would beat a concurrent delete. |
| Let the client fix one timestamp for all attempts | A replica must stamp above all that it holds, so every put would need a row read and could be refused for ever under contention. |
| **Keep one invariant: the acknowledged attempt has the greatest timestamp of all that can commit** | Chosen. |

The client ignores a receipt while a later attempt is in doubt, which settles case 1. For case 2 it sends
`Recall-Replay-After`, and a replica whose stored attempt is older writes it again with a new timestamp. That allows no
outcome that the second attempt could not already have caused. The cost is that a hedged write waits for the hedge.

## Clocks

A retry moves the logical clock up to one window (250 ms) ahead. If servers reported the logical clock as their time, the
next client's window would start from there, and steady hedging would push the clock ahead without limit. Servers therefore
report the later of the physical time and the logical clock minus one window. A window of 2 s, matching the
acknowledgement timeout, was the first idea; it would let an erase hide other replicas' writes of the following 2 s.

The outlier threshold (100 ms) must be below the window. Otherwise one clock that is fast but tolerated would push every
replica's logical clock past clients' bounds.

## The clock ran away anyway

The first 12-replica run at 40,000 operations a second ended with four writes refused as "more than 10 s ahead". Under overload,
clients doubled their windows up to 4 s, a hedge then moved the logical clock by that much, which made other clients' bounds expire
and double too. The argument above had covered only the initial window. A client now delays an attempt until its `Recall-After` is
within one initial window of the present, so the clock's lead cannot grow.

## A retried delete by filter deleted a memory outside its filter

The second short black-box run through the Python client failed S1 once, and a script of mine discarded that history. A run with twelve times
the weight for deletes by filter and more injected faults reproduced it at least five times, each in an attempt with `Recall-Replay-After`. The usual workload
rarely has two attempts in doubt. The simulator had them, but its checker exempted exactly this case.

Writing the stored attempt again is right for a put or a delete, whose caller names the id. For a delete by filter it repeated
the old tombstones, and so deleted a memory that another session had since put with content that does not match.

| Option | Verdict |
|---|---|
| Repeat only the tombstones of ids that are still deleted | The response would describe no single evaluation, and would miss new matches. |
| Evaluate the filter again (chosen) | `deleted_count` leaves out the earlier attempt, as it already could. |

The new evaluation usually finds nothing, which exposed two more cases by reading. It must still wait for the stored attempt's second copy
and put that attempt into the token. And an attempt without matches drew no timestamp, so an abandoned one could delete the next put.
It now moves the clock and the token past `Recall-After`. The same weighted run then passed, with 520 deletes by filter.

## A repeated update undid another session's update

Attempt U1 commits. Another session reads it, updates it with `If-Match` (V), and is acknowledged. U2 is in doubt, so U3 wrote U1's whole record again, and V's
fields were gone. No order of U and V explains that, and it needed no partition.

| Option | Verdict |
|---|---|
| Replay U1's receipt | Breaks T2: U2 can still commit, with a timestamp above a write that follows the acknowledgement. |
| Replay only if V is later than `Recall-After` | Sound, but covers only some cases, and T2 would no longer be a comparison of timestamps. |
| Write V's record again under U's key | The receipt's ETag would name content that U's client never saw, so its next `If-Match` would undo V. |
| **Execute the request again (chosen)** | With `If-Match: *`, V's other fields stay, as in the order V, U. With a tag it is refused, and the clients report `unknown`, which is true. |

This happens only if the live version has the attempt's generation and is later. After a put, delete or erase, the repeat keeps its ancestry and loses, as before.
The repeat now also records the keys that it read, so the commit thread notices a V that arrives after the plan. The checker had exempted every repeat from C2 and
`If-Match`. Without that exemption and without the fix, seed 4 fails.

What remains follows from T2 without consensus: a replica that lacks V writes an attempt that is concurrent with V, exactly as U2 can. A repeated put, delete or erase
supersedes V too. Its call is still in progress, and it promises to keep no field, so it was not made to fail.

# One timestamp for each request

Everything above describes the first release. It was replaced as a whole. The clock of this part, and its rules for future-dated versions, were replaced in turn (`version-clock.md`).

## Problem

Trials as a user found three faults in it. A repeat from curl or a second CLI call has no headers, and undid a later write. 400 writes of one tenant, each with
`Recall-After` 10 s ahead, moved every replica's clock by an hour, and a region that restarted a day ahead moved it by a day. A loaded cluster logged over 60,000
`not_after_exceeded` refusals in four minutes.

## The rejected option was the right one

The first table rejects "one timestamp for all attempts" for two reasons, and both were wrong.

- *Every put needs a row read.* It does, and the same read now finds the put's parents and a client embedding that it would drop. Adds, the most frequent writes, need none.
- *It can be refused for ever under contention.* Only if every attempt must exceed what the replica holds. The second time is above everything that was held when the
  request first arrived, so whatever is above it is concurrent with the call. The restamped attempt is therefore sent as a retry, and one refusal is the most.

The replica must know whether an attempt is the first. The header marks first attempts instead of retries, so that a client which forgets it gets the safe behavior.

Every byte string of up to 256 bytes was a valid key, so no short form is strictly new. A key of 257 bytes would be, but people copy these keys into commands. The prefix
names the product and its format instead.

## The clock

| Option | Verdict |
|---|---|
| Keep the logical clock, and cap its lead | A hostile tenant holds all replicas at the cap. Honest clients then stamp at the cap too, and a replica with a slightly slower clock refuses them. |
| Ignore only the entries beyond the cap | The same, through tokens, which carried the snapshot's greatest timestamp. |
| **No logical clock (chosen)** | A write is dated by physical time and by the memories that it writes. A token carries only the time of the assistants that the session read. |

A token from a wrong clock must not date the session's other writes. Such a write waits for the session's entries instead, and then finds them in the history of its own ids.
For that, tokens also list the adds and tombstones that a read saw. My first plan put those into the existing list of reads, but updates wait for that list, and would then
have been refused after a failover because of any unreplicated add of the assistant.

A retry could still lose to its own session's write, if the client's time came from a replica that was behind. The replica cannot tell that from a late repeat, but the
client can: when its time is not above its token's, it marks every attempt as a first one.

## Erasing future-dated memories

| Option | Verdict |
|---|---|
| Date the erase after them | Simplest, and exact for causal order. But it hides what cut-off regions add for the next day, which is the loss that was reported. |
| A version vector in the erase | Every liveness test would need the origin of the memory's put, and all erases instead of the latest. That adds 16 bytes to each row and index slot for a rare case. |
| A second time in the key, as a ceiling for deletes | Narrows the gap below, but a put over a future-dated tombstone still falls into it. |
| **Deletes in the erase's own frame (chosen)** | No new rule. The erase already visits the live memories to count them. |

A late attempt cannot tell whether a future-dated memory was written after its request, so it is refused once it is 500 ms old. Within those 500 ms the gap remains. It needs
a wrong clock, a duplicate, and a replica that has the later write but not the erase.

## Ordering the writes above a future-dated version

The first version dated such a write one microsecond after the history, plus a hash of its key. An acceptance test dated a memory an hour ahead, cut the link, put it on one side,
and 3 s later put, updated, deleted or erased it on the other. The earlier write won in 8 of 16 cases, and its repeat was then acknowledged above the later one.

Adding a term that grows with real time is not enough, because the side with more writes would add it more often. Instead the timestamp's position within an interval of 17 ms *is*
the physical time, scaled down by four million. Both sides then get the same timestamp for the same instant, however many writes each has made.
