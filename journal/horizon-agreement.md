# The members vote on each horizon

## Problem

A horizon and the admission of an old disk below it must exclude each other. A single announcement did not achieve that: [a snapshot could make current disks obsolete](split-and-horizon-seeds.md#an-old-disk-that-makes-current-ones-obsolete).
A disk that has stored the announcement cannot distinguish two peers with a lower clean time. One is a member that admitted an old disk before the announcement reached it, and the other is a snapshot of such a member from long ago.
The first must be admitted, and the second must not. So this is an atomic commit, and some case has to wait.

## Decision

`HorizonVote` has four times that only grow, and that every hello and heartbeat merges. Any member advances a phase, so there is no coordinator.

| Phase | A member enters it when | A peer below that horizon is |
|---|---|---|
| Proposed | All members are connected and clean at it, and the previous proposal is decided. | admitted after an abort, or deferred |
| Prepared | All members have stored the proposal. | obsolete |
| Committed | All members have stored that it is prepared. Only now can a checkpoint name it. | obsolete |
| Aborted | It meets such a peer or [is one itself](bugs/proposer-waited-for-removed-member.md), and has not seen the proposal prepared. | admitted |

- A member that has not seen the proposal prepared knows that it is not committed, so it aborts by itself, also in a partition.
- That holds only for a current disk. A process therefore aborts, or reports a stored abort, only after it has had a hello from every member since its start. One current disk among them shows any prepared horizon.
- Until then it defers the link. That needs a restart, an unreachable member, and an old disk, all after a vote was interrupted in its first 0.5 s or so. The members that have kept their clean time still link to each other.
- A current disk that is below a prepared horizon has stored the abort with its lower clean time, in the same file name.

## Rejected

| Design | Why not |
|---|---|
| `max_time`, the greatest clean time that a disk has seen | A snapshot has it too. That was the bug. |
| Compare `max_time` with the latest checkpoint instead of the horizon | It only narrows the race, to two old disks that meet each other first. |
| Two phases, and the lowest name logs a withdrawal | Every deferred link waits for that member, also without any restart. If its own disk is the snapshot, it withdraws a horizon that is logged. |
| Two phases, and a withdrawal once the hellos of all members agree on their processes | It needs a second digest. Swapping the deciding member's disk with a snapshot and back still makes all others obsolete. |
| Two thresholds, so that a directly admitted disk is always above the next horizon | Each admission through a member that has lowered its time moves the bound down by one step. |
| Link, but take no entries of finished origins | A catch-up never ends, and the peer's new updates can depend on those entries. |

## What remains

An abort and a commit of one proposal can both exist only on disks that have left the cluster. It takes an abort that no surviving disk learned, then a commit that no surviving disk learned, and snapshots of both that return in that order before the next checkpoint.
The committed horizon then wins, so the result is a refusal and no revival. Ballot numbers as in Paxos would close that, with a set of ballots on each disk.

## A dropped delete whose row remained

The new timing failed `an_id_can_be_imported_again_once_its_tombstone_is_dropped`. The delete had left the log, but an import still answered `deleted` until a merge removed its row. The planner now ignores such a row.
