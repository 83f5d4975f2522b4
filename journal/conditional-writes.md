# A write with an ETag locks its memories on all linked members

## Problem

Each replica compared `If-Match` with its own state, so two regions [lost half of their increments](bugs/if-match-lost-updates.md) without any fault. Consensus is excluded, because a cut-off region must take writes.

## Decision

The write commits where it arrives. It first sends every linked member one request on the control channel, which does two things:

- **Mutual exclusion** for each memory, by the algorithm of Ricart and Agrawala. A member stores only its own requests, so a crash leaves no lock, and no role changes hands.
- **Later versions.** After its grant, a member names its current versions above the state that the ETag names. If the writer lacks one, it waits 500 ms for it and plans again. A member skips the runs that all members have held, so it seldom reads its disk.

Two rules make one fault safe. If any member fails to answer, the whole round is repeated, because its last acknowledged write can have reached its second copy after that copy answered. A link that opens during a round repeats it too, because a restarted member has forgotten its ticket numbers.

It replaced the arbiter below. The tests are in `tools/regressions/writes/test_conditional_writes.py`, with two regions of two replicas:

| Case | Arbiter | Lock |
|---|---|---|
| 32 clients increment 8 counters while each member is killed and restarted | 10 ETags had two winners | None |
| An ETag from a partition is used again while 12 MB cross at 100 KB/s | Accepted | `behind_token`, then 412 |
| Updates beside 12 MB at 500 KB/s | `behind_token` | Acknowledged |
| The first updates of a silent partition | 504 | Acknowledged after the 2 s timeout |

**Considered, not built.** A handover in which the next arbiter waits for all members' watermarks would wait for a whole backlog, and members notice a change at different times. Locks that the other members remember would also exclude a write whose replica crashed before its second copy, but would block that memory until the replica returns.

**Cost.** A write sends one request to each member instead of one to the arbiter, and always takes the round trip to the farthest region. A member that falls silent delays every such write for 2 s, instead of failing those of its own assistants. So does one whose link [has just closed](bugs/etag-after-connection-reset.md). [A later test](horizon-and-lock-test.md#if-match) measured CPU and latency.

**What remains.** Replicas that cannot reach each other can both accept an ETag. A write that was committed without a second copy returns with its replica, but is [no longer acknowledged](confirmed-updates.md) beside a rival.

**The checker.** The black-box check again attributes each write to its receiver. `check_single_winners` refuses two winners of one ETag, unless the recorded faults separated their replicas, or one was unacknowledged when its replica stopped. It allows 2.5 s for a reconnection. Two faults in the sample history test it.
Three runs with only kills, and one with all faults, had no violation. They excused 1, 0, 0 and 7 pairs; the first of these was not examined. The simulator does not run the server's code, and so not this protocol.

## The first design: an arbiter

A write with an ETag goes to the assistant's *arbiter*: the first connected member that takes writes, in the order of a hash of the assistant and the member's name. In a partition each side has its own.

Plain forwarding would break programs that use one replica without a token, in three ways:

| Problem | Options | Choice |
|---|---|---|
| The arbiter lacks the version that the client just wrote, and answers 412. | Look up each memory and add it to the token; always wait for the sender's watermark; wait only before a 412 | The last. It needs no lookup, and a write whose ETag matches waits for nothing. |
| The client's next read lacks its write. | Document it; let the sender wait until it holds the write | The sender waits, for at most 500 ms. |
| A repeat must get the receipt from a replica that holds its attempt. | | The sender plans the write first. It also refuses an outdated ETag by itself, so the losers of a race cause no traffic. |

A refusal moves the write to the next member only if every sender gets it for some time, as with `catching_up` or `disk_full`. After `overloaded`, a second arbiter would lose updates exactly when the load is highest, so the client retries instead.

### Its cost

- On one machine, a patch took 0.8 ms on its arbiter and 1.7 ms on another member. With three regions, two of three assistants have their arbiter in another region, and add that round trip. Writes with `If-Match: *`, as in the main job, are unaffected.
- A write that is on its way to an arbiter which fails has an unknown outcome. In two black-box runs with 24 faults each, 1.5% and 1.8% of the attempts of patches with an ETag got 504, against 0.2% and 0.3% of those of puts.

### What it did not give

While the arbiter changes, the next one can lack the previous one's last writes for a replication delay, and the previous one those of its substitute. Waiting for all members' watermarks at each change would narrow that, but members notice a change at different times, so it would not close it. Such writes are reported as conflicts.

### Its checker

The black-box checker took the receiver of a write for its origin, and failed at once. It now attributes an acknowledged write with an ETag to the origin in its receipt, and applies all checks to that process. One with an unknown outcome can match a commit of any member, also after its 504.
That accepts more for those attempts, and their `Recall-Time` is no longer checked unless a new receipt names the arbiter. A 412 must still be right for the receiver.
