# A replica that stops applying must stop answering

## Problem

Readiness was decided once, after a start or a pause. A replica with a full disk stayed ready for good. Fifteen seconds after an erase and a revocation elsewhere,
it still served the erased memory to the revoked key, and `backup create` chose it. The simulator missed this because every full disk ended within 6 s, and because no promise bounded staleness.

## When to leave service

| Rule | Result |
|---|---|
| The disk is full | It misses a hung disk, and stops all reads when all disks are full. |
| The lag exceeds a limit | Every heal would take a whole region out of service. |
| Nothing was applied for 3 s although a peer holds more | On paper, one peer that cannot read its log, or a link that passes only heartbeats, stops all other replicas. |
| **Blocked for 3 s longer than some ready peer** | Chosen. Heartbeats carry the duration, so the replica that was blocked last always serves. |

An origin is blocked while received frames wait for a commit. It is also blocked when two sources in a row delivered nothing, but only if two peers hold the entries and one is a ready peer of the
same region. Otherwise the fault may be elsewhere, and the replica is in effect partitioned.

The first version had one timer for all origins. Reading it against the E3 checker showed that overlapping short waits of different origins added up, so each origin now has its own.

A replica returns when it holds what its peers held when it resumed, or after as much time as it was blocked. Without the first condition, a disk that was full for a week serves old data at once.
Without the second, a 3 s stall costs the rest of a 30-minute replay.

## Two side effects

- A replay used to stop completely at an index backlog of 0.55, once for 14 s ([catch-up.md](catch-up.md)). That would now end service, so one message a second still passes. From 0.7 on it passes only
  after the region's own writes have committed as many bytes.
- Compaction needed a ready replica, and may be what frees the disk. A stale replica therefore still compacts.

## The reserve

An origin's entries apply in order, so a delete cannot pass an earlier put on its second copy. Letting all foreign entries use the reserve would let one small disk spend the space that its compaction needs.
So three rules keep puts out of the way. A full replica announces it, and peers refuse new content that only full replicas could confirm. Foreign entries may use half of the reserve, which covers those in flight.
Once all connected disks are full, a short backlog may use the rest.

## Evidence

The scenario above gave no stale result afterwards, in any of its six commands. In seeds 0 to 39, replicas left service 11 times, and no promise was violated.
The simulator's first all-disks-full scenario failed once followers waited longer for their relay: they had received nothing, looked healthy, and pushed the relays out. A full relay is now dropped after 400 ms.
