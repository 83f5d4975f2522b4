# Splitting a shard online

A shard's disk and write rate are those of one machine, so a cluster that outgrows them has to divide a shard while it serves. The usual answer is a consensus group that orders the split among the writes. We have no leader, and a cut-off region must keep taking writes, so no replica can be told "stop writing this range now".

## The options

| Option | Verdict |
|---|---|
| Copy the range to a new shard, with a redirect at the end | It needs a second replication protocol, and new origins and sequences, so tokens and vector ids would not survive. The final switch still needs all members. |
| Stop the shard, divide its members offline, and restart | Correct, and tried on twelve real replicas as a check of the cleanup. It is an outage. |
| Add members, then divide them in place | Built. The data moves by the ordinary catch-up, and the split itself moves none. It costs each new member a copy of the half that it drops. |

A model in Python with 2,000 seeds came first. It had two barriers that each computed a cut from version vectors, and checked whether a vector contained a plan's entry. The Rust code differs from it as follows.

## The heartbeat reports the plan

A vector that contains an entry's sequence does not prove that its replica knows the entry. The sequence can be a compacted range after a loss, or corruption can hide it at a start. So each heartbeat has the hash of its sender's plan in force, and whether that is activated.

That also removed the first cut. If all members report the same lowest hash under one membership digest, no lower proposal exists, because a replica that holds a proposal commits no other. The planted bug `activation-without-barrier` reports a constant hash, and activates two plans.

The report is set by the commit worker between two commits. The first idea was to apply an activation in the same critical section as the commit that delivers it. That misses the second way in which an activation arrives: the scrub loads the control state after a repair, while a commit may be in flight. Between commits, the durable vector has every write that was checked against the parent's range, however the activation came. The served range itself is derived in `Store::publish_snapshot`, so no publisher can forget it.

A replica with a pending repair, or with a missing dependency, reports no plan. Its vector may overstate its disk, and a loss record that it writes could follow the cut.

## Member changes are writes too

The model let any member add or remove any other. But a change that follows the activation can stay out of the cut, and then never reaches the other child, although it was acknowledged. So after the activation a replica changes only the members of its own child, and the commit checks that as it checks a range.

A member that the plan does not list belongs to the child of its `initial_shard_id`, or else to the lower one. We tried to spare callers that field by filling it in on the replica. That fails: a new member with an empty disk sends its configured record in the hello, and a member of the other child would conclude "lower child" and tell it so. The field must be in the configuration and in the addition, and an addition that resolves to another shard is refused.

A replica that copies a log can hold the activation of `s0` before that of `s`. Applying the default rule of the later plan to a member of `s1` would then place it in `s00`. `SplitPlans::locate_member` applies the default only to a member that is known to be in that plan's parent, and a test tries every subset of the activations.

## Tokens

The HTTP layer labelled a response's part with the shard that it read *after* the request, because the token might name writes that only the child has. That is wrong in the other direction. A write for the upper range can commit on a member of the lower child just before the activation, and be acknowledged just after it. Labelled `s0`, its token would never make `s1` wait for it. The replica now puts the id of the executing snapshot into the token.

## A link whose handshake preceded the detach

The handshake compares the stored shards, but a replica can detach between the handshake and the start of the link. That link would carry the cleanup's compacted ranges to a member that still replicates for the sibling. So every heartbeat has the stored id too. The simulator reaches this in about one seed of 40.

## The only witness of a detach dies

A detached replica tells the others their children from its plans. The simulator found a deadlock in that: one replica detaches, a member with an empty disk follows it, and the first replica dies before the second has copied the activation. The second can tell nobody, and the others wait for it at the barrier although it will never link to them.

A child's id in a hello is itself the proof that the barrier has held, so a receiver with the activation now follows it. The exception is an empty log whose id comes from its configuration, because an operator can put a child's id there too early. Such a member blocks the split until it is corrected or removed, and loses nothing. Letting an empty disk return to the parent would have solved only the empty case, and raced with the filter of received frames.

## The reconnection after a detach

Closing every link keeps the cleanup's ranges from a peer that has not detached, but leaves each child without links for 0.1 to 0.4 s. We first accepted `no_peer` for that time. It also broke C7: a write with an ETag asks the *linked* members for its lock, so two pairs that had reconnected first each had a winner.

After an activation, a closed link to a ready member of the own child now counts like a silent one, until 2 s after its last message. Writes are admitted and wait for their second copy, and a lock waits for that member. The price is that a member which really crashes in this phase costs what a silent one does.

Eight debug replicas on a loaded machine, with eight writers that never retry:

| | Splits | ETags with two winners | Refused writes in each split | Slowest request |
|---|---:|---:|---:|---:|
| Before | 4 | 1 | 3 to 8 | 0.37 s |
| After | 18 | 0 | 0 to 4 | 0.49 s |

The remaining refusals are writes that were queued when the activation moved their assistant.

## The record of `s`

After a split the configuration can still say `s`. A log that loses both copies of its shard file would then start as `s` and offer its compacted ranges to a wiped member of the sibling.

| Option | Verdict |
|---|---|
| Two files in every log, without which it does not start | Every undivided cluster gains a way not to start. |
| Write the files for `s` at the proposal | A new member can log the activation before it writes them. |
| An empty file for `s`, created at every start | Built. A log is refused only if it has no record at all *and* an activation of `s`. An empty file cannot be corrupt. |

Only the commit worker writes the record. The scrub used to, and could have replaced a child's id by its parent's.

## Old disks

A region that is cut off and restarts from snapshots taken before the split serves the parent's range, and takes writes for both children. A cleanup would then delete acknowledged writes. Such a replica stops when it is told to detach, and keeps its data.

| Rule for a replica that is told to detach, and lacks the activation | Verdict |
|---|---|
| Stop if it is ready | The model's rule. It also stops a replica whose log was cut at one corrupt byte, and which has only served reads. And after a restart the replica is not ready, so it deletes the writes. |
| Stop if it has logged something since it became ready | Built first. It fixes only the first flaw. |
| Ask the members about its own origins | The holder of the second copy then follows the split, and gives its child the writer's origin as compacted ranges. That confirms the origin, and the writer deletes the last copy. |
| Ask about all its origins, and wait without links until each is confirmed | Built, on the probes that an obsolete disk already sends. It needs no marker file, because the log itself is the evidence. |

A disk that is still bootstrapping is exempt, since it has served nothing and can hold a sibling's entries from after the cut. A log that is older than its configuration does not become ready at all.

## The simulation

Seeds from 16,000,000 on run 4 to 8 replicas with competing and nested splits. Each replica's entry into a phase is followed by a fault with a probability of 5% to 40%, because a phase lasts a few hundred milliseconds and random faults missed it. Sessions use the shipped code for token parts. After the heal, every existing checker runs once for each shard.

The fault model needed two changes. A copy on the sibling no longer makes a fault on the last own copy legal. And a restored disk that lacks a plan is marked as a copy of the files, since the manual forbids a snapshot; scenarios cover the snapshots.

The simulator has no gossip, forwarding or map, so keys and merged reads across a split are tested only on real processes.

### Results

Eight planted bugs cover the barrier, the activation, the cut, the detach and the second copy. Each is caught.

About 16,600 new seeds with splits ran while the code changed, so they are not a result for one commit. They found three bugs in the product.

| Bug | Fix |
|---|---|
| The cleanup reported `complete` before its directory was synchronized. | It synchronizes first. |
| A split stalled when the only detached replica died or lost the activation. | The hello says whether the stored shard is confirmed. |
| A restored index directory from before the cleanup kept the sibling's assistants. | The cleanup runs again. |

Two other failures were errors of the simulator: an endless chain of faults at a restart, and a readiness checker that counted a discarded heartbeat.
After the last fix, one of about 4,800 seeds failed. It counted damage after a torn write on a full disk, which is a [known issue](../docs/known-issues.md) without splits too.

Seeds from 1,016,000,000 on also drop tombstones. 11 of the first 4,200 failed. In two, one old disk made every member of a shard obsolete; see [the horizon](tombstone-horizon.md).
The other nine (R1, R3, C1, C5) ran before later corrections of the horizon and its checkers. [A later search](split-and-horizon-seeds.md) reproduced and explained each kind.
After those corrections, none of 3,000 further seeds failed.
