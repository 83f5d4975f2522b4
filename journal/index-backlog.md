# An index backlog must refuse writes, not searches

With compaction throttled below the write rate, whole regions answered `catching_up`. Frames from other regions were throttled from a backlog of 0.55, while new writes
were accepted up to 1. The writers went on, the receivers applied nothing, and the rule for [stale replicas](stale-replicas.md) took that for a hung disk.

| Option | Result |
|---|---|
| Never leave service for a backlog | Rejected on paper: one slow replica would serve erased data without a bound. |
| The greatest backlog limits all writes | Rejected on paper: one slow disk would stop the cluster. |
| **A backlog limits all writes if its region is behind** | Chosen. A region is behind if two of its replicas are, or its last ready one. A single slow replica still leaves service. |

Sessions need their writes on other replicas, so recent frames are applied up to 1.25, which costs one more tail of memory. A replay still slows at 0.55.
The first version counted a stream as recent until it was 20,000 entries behind, which included the backlog of a short partition. A silence of 400 ms now ends that too.
The price: while writes keep the backlog above 0.55, an interrupted stream stays throttled, and its sessions get `behind_token` there.

In the simulator, four topologies with starved flushes end with `index_backlog`, every replica serving, and no lag.

## A peer with a full disk

Compaction waited until all connected peers held what superseded an entry, so that they get whole entries. A peer that applied nothing stopped it everywhere.
It now waits only for ready peers that are at most 100,000 entries behind, and always for the most current one. Headers still wait for every member.
