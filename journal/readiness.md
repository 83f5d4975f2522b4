# One value for readiness

Whether a replica served was spread over a two-valued state and a dozen flags. The protocol published seven of them, and five functions combined them in different ways for reads, writes, compaction, heartbeats and `/readyz`.
A replica that did not become ready said only "is catching up with its peers", although one `if` with six conditions and a helper with four more decided that. Shards added another condition, and a split will add more.

## The design

`Readiness` is the only thing that the protocol publishes about this. Each variant says what is allowed, and carries its cause.

| Variant | Reads and updates | Other writes, second copies | `/readyz` |
|---|---|---|---|
| `Ready` | yes | yes | yes |
| `WriteOnly(AwaitingRepair)` | no | yes | yes |
| `WriteOnly(Isolated)`, `WriteOnly(ResumingCatchUp)` | no | yes | no |
| `CatchingUp(cause)`, `Stale`, `Draining`, `Removed` | no | no | no |

The long condition became a function that returns the first `CatchUpCause` that holds, and the catch-up ends when there is none. That cause replaced the state field, so no state can exist without an explanation.
The same sentence appears in the refusals, the status and the log.

## What was not done

- **A single stored enum with explicit transitions.** The causes are independent: a replica can be stale, isolated and draining at once, and each ends by its own rule. One stored value would need a transition for every pair. So each cause keeps its own small state, and the enum is computed from them in one place.
- **Publishing each change of the cause at once.** A new view also sends heartbeats, which would have changed the timing of every simulator seed. The cause waits for the next heartbeat instead, and that also keeps the log short.

One exception remains outside the enum: a replica that is stale on a full disk stays a second copy for some peers, which depends on the peer.

## Evidence that the behavior is unchanged

The simulator's seeds 0 to 149 have the same 3,849,691 events before and after, and the same count of every earlier log message. The fingerprints could not be compared, because at that commit two runs of one binary already had different ones.
One difference is intended: a replica that is both isolated or resuming and awaiting a repair now answers reads with the first cause's code instead of `repairing`. All three are retryable.
