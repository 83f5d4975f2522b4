# One member compares an assistant's ETags

## Problem

Each replica compared `If-Match` with its own state, so two regions [lost half of their increments](bugs/if-match-lost-updates.md) without any fault. Consensus is excluded, because a cut-off region must take writes.

## Decision

A write with an ETag goes to the assistant's *arbiter*: the first connected member that takes writes, in the order of a hash of the assistant and the member's name. In a partition each side has its own.

Plain forwarding would break programs that use one replica without a token, in three ways:

| Problem | Options | Choice |
|---|---|---|
| The arbiter lacks the version that the client just wrote, and answers 412. | Look up each memory and add it to the token; always wait for the sender's watermark; wait only before a 412 | The last. It needs no lookup, and a write whose ETag matches waits for nothing. |
| The client's next read lacks its write. | Document it; let the sender wait until it holds the write | The sender waits, for at most 500 ms. |
| A repeat must get the receipt from a replica that holds its attempt. | | The sender plans the write first. It also refuses an outdated ETag by itself, so the losers of a race cause no traffic. |

A refusal moves the write to the next member only if every sender gets it for some time, as with `catching_up` or `disk_full`. After `overloaded`, a second arbiter would lose updates exactly when the load is highest, so the client retries instead.

## Cost

- On one machine, a patch took 0.8 ms on its arbiter and 1.7 ms on another member. With three regions, two of three assistants have their arbiter in another region, and add that round trip. Writes with `If-Match: *`, as in the main job, are unaffected.
- A write that is on its way to an arbiter which fails has an unknown outcome. In two black-box runs with 24 faults each, 1.5% and 1.8% of the attempts of patches with an ETag got 504, against 0.2% and 0.3% of those of puts.

## What it does not give

While the arbiter changes, the next one can lack the previous one's last writes for a replication delay, and the previous one those of its substitute. Waiting for all members' watermarks at each change would narrow that, but members notice a change at different times, so it would not close it. Such writes are reported as conflicts.

## The checker

The black-box checker took the receiver of a write for its origin, and failed at once. It now attributes an acknowledged write with an ETag to the origin in its receipt, and applies all checks to that process. One with an unknown outcome can match a commit of any member, also after its 504.
That accepts more for those attempts, and their `Recall-Time` is no longer checked unless a new receipt names the arbiter. A 412 must still be right for the receiver.
