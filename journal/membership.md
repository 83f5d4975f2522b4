# Membership without consensus

## Problem

The member list was fixed at `cluster init`. It has to change while serving, also in a cut-off region, so there can be no vote. But several
safety rules say "all members", and replicas will disagree on who those are.

## Options

| Option | Result |
|---|---|
| Edit every `replica.toml` and restart | A removed replica stays admitted wherever a file was missed, and nothing checks its entries. |
| Gossip the list in heartbeats | A second replication mechanism with its own file. A change that no log holds would live in memory until all restart. |
| **Reserved log entries beside the API keys** | Chosen. Durability, catch-up, repair and backup apply unchanged. |

The members are the configured ones, plus additions, minus removals. A removal is final, so the result is a function of a growing set. An entry's id is
the hash of its text, so compaction can drop only repeats. The tick applies the set when its size has changed; commits and requests do no new work.

Two different additions of one name remove that name. Last-writer-wins was rejected: the loser has a valid certificate, and peers could not tell the two
processes apart. A restored cluster keeps the cluster id and the log but has new members, so each entry carries the cluster's `restored_at`.

### What the log cannot do

A replica with an empty disk and an old file may know only removed peers, and a removed replica never receives another entry. So the handshake carries a
*greeting*: the sender's own record, whether it has entries, and whether it has removed the receiver. An unknown peer is admitted if it has entries, which
shows that some member admitted it, and proves that it has the token key. Only the lower name dials, so the higher one now sends bare handshakes while it has no link.

### Removal

The first design had two entries, `leaving` and `removed`. It failed on paper: three replicas that mark each other concurrently all stop serving, and none
can write the addition that would end it. `safe_to_wipe` was no use either, because under load it is true only by chance.

Instead the replica writes its own removal. It waits until two ready peers hold its current vector, stops serving and confirming, waits again for the vector of
that instant, and commits the entry. Nothing is stored before that, so a timeout or a crash simply leaves it a member. The second wait accepts only
heartbeats that echo a round number sent after it stopped. Of concurrent leavers, the last to stop therefore sees that the others are not ready, and two members
remain. Closing all links to get fresh reports was considered, but a handshake in flight can still deliver an old `Ready`.

Peers close their links when the removal arrives, so the leaver cannot rely on an acknowledgement. The replica that took the request writes the entry again.
An addition skips the `no_peer` check, because the survivor of a pair could otherwise never get a second copy.

## Why the promises hold while replicas disagree

| Rule | Argument |
|---|---|
| W1 | A second copy is any ready peer. A leaver announces that it is not ready before its next `Progress`, so all that it confirmed is in the vector that two others hold. Mode `unreachable` equals the loss of one disk. |
| W2, W3, R1, R2, S1, S2, S4 to S6, C1, C3, T1, T2 | They do not depend on the member list. |
| R3 | Members with entries greet each other, so all links form once the network allows it, and the logs then carry the rest. |
| R4 | It is evaluated on the replica's own list. A list with a removed member only waits longer. A list without a new member can end the wait early, but only with all older members in contact; the new one then counts as an unreachable peer, which R4 never covered. |
| `held_by_all` | It advances only while all peers report the same XOR of incarnations. Equal digests mean equal lists, so any disagreement stops pruning, header removal and `reported_before`, as an unreachable member does. |
| S3 | It no longer depends on the member list: an entry names the writes that its token omits ([token-dependencies.md](token-dependencies.md)). The first design, in which a holder vouched for a new member, failed when all older members forgot an addition. |
| C2 | A removed replica's origins count as finished, so a read of a version that was lost with it expires as any lost version does. |
| E1, E3 | A skip names what superseded it, and a replica is not ready until it holds that. To a new member, earlier header removal is what it is to an empty disk. |
| E2, E4 | A removed member leaves the digest, so headers go again. Its own disk is outside the cluster. |

### A token whose write was lost

After `force`, a token can name a write that no member holds. It has only an incarnation, which the survivors may never have seen, so "ignore removed origins"
does not work. Nor does the token's age, because a session that keeps writing keeps its timestamp fresh. So a refusal records the missing write, and the tick starts a round. The write was
acknowledged before that round. If all members echo it under one digest and hold the same shorter prefix, the write is lost, and the token is lowered to that prefix.
At first this applied to every origin once any member was removed without a drain. It now applies only to the origins of members removed with `force`, which an incarnation identifies by 16 bits of its name's hash.

### What does not hold

- A replica that is removed while it runs beyond a partition serves until it reaches a member. If two sides remove each other, they stay two clusters. Requiring a majority would prevent that, but also the recovery from losing two of three regions.
- If every member that held an addition loses it while the new member is cut off, the others act without that member until it greets them.

## Simulation

Seeds from 8,000,000 on add three faults, so the earlier seeds draw what they drew before. A departing member's disk counts as lost in the fault model, so W1
is checked in full, and the loss of an acknowledged write is covered by a scripted scenario only. The R4 and E1 checkers now use the members that the replica
knows, which the M1 checker compares with its log on every tick.

Seeds 8,000,000 to 8,000,559 have no violation. The last 500 of them acknowledged 1,259 additions, 955 drains and 571 removals of dead members, repeats included.
That is a small sample: the other fault kinds had 100,000 seeds. The planted bugs for M1, M2 and M3 are each caught within the first 24 seeds.

In 118 cases a dead member was still not removed after 20 attempts that followed the heal, and the simulated operator started it on an empty disk and drained it.
That step exists because restarted survivors can be waiting for the dead member under R4, and only a ready replica can write its removal.
