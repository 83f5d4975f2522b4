# Dividing the replicator into components

## Problem

`Replicator` had `impl` blocks in 25 files, and nearly all of its fields were visible to the whole crate. The files were small, but any function could change any state, so no file could state an invariant.
Most files imported `Replicator`, which imported them.

## Options

| Option | Verdict |
|---|---|
| Join the files, or turn the methods into functions of `&mut Replicator` | It changes the count and nothing else. |
| One context with mutable references to all components | The same type under another name. |
| Components that return a list of all their effects | The order of actions is part of the protocol, and each call would allocate. |
| **Components that read one table, append to one list of actions, and return what must be removed** | Chosen. |

Nearly every decision needs the same facts: who is connected, and who holds what. `ReplicaTable` owns those, and the other components get it as `&ReplicaTable`.
Only `Replicator` closes a link or removes a peer, because several components keep state for each. A component returns the link or the name.

| Type | Invariant |
|---|---|
| `ReplicaTable` | A peer has at most one link. An origin is active until it has finished and all connected peers agree on it. |
| `Sender`, with an `Outbound` for each stream | Frames are sent in order, within the receiver's credit. |
| `Receiver`, with an `Inbound` for each origin, and `SourceSelector` | Each sequence is accepted once, from one source. |
| `Membership`, `RemovalGuard`, `SplitState` | Changes merge in any order. A removal loses no acknowledged write. A split advances only at a barrier. |
| `ReadinessTracker` (`CatchUp`, `Staleness`, `Isolation`, `Resync`), `ReversionDetector` | A replica serves no read while a connected peer can supply an entry of its target. |
| `CleanTracker`, `EntryProbes` | The stored clean time is at most that of each peer whose entries can arrive. |
| `Backpressure`, `StabilityTracker`, `ClockTracker`, `Schedule` | See their definitions. |

Two dependencies looked like cycles. The choice of sources depends on readiness, which depends on the streams, so the receiver now gets a small value, `OwnStatus`. `Peer` held the state of four components,
which now keep maps by name or by link. `Report`, a copy of 24 fields of `Heartbeat`, is gone.

## Result

`Replicator` has `impl` blocks in the five files of `replicator/`, its fields are private, and the crate's modules have no import cycle.
The fingerprints of 200 seeds from each of 0, 8,000,000, 16,000,000 and 1,000,000,000 equal those of 65e4a2ba (37 million events).

The crate grew from 6,300 to 7,950 lines. Explicit parameters take most of that, and about 60 methods of `Replicator` only delegate, so that its callers did not have to change.
