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
