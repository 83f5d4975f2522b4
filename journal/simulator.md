# The deterministic simulator

## Problem

The guarantees must hold under combinations of faults that real processes reach rarely and never
twice. `tools/simulator` runs 2 to 12 instances of the shipped `Replica` on one thread, through its
`Host` and `Disk` traits. A seed and a commit determine the whole run.

```sh
cargo test -p recallstore-simulator                             # 400 fixed seeds and the scenarios
cargo run -p recallstore-simulator --profile simulation -- --seed 1000000 --count 100000
cargo run -p recallstore-simulator -- --seed 117 --verbose      # every event of one seed
scripts/check-planted-bugs                                      # proves that each checker can fail
```

In the dev profile a seed takes about 75 ms of CPU for 12 simulated seconds and 14,000 events.
The profile is flat: `memcmp` leads with 8%.

## A run

1. The seed draws a topology, settings of a few entries each, a workload and a subset of the faults.
2. Sessions write, read, retry and hedge under the documented retry rule while the faults occur.
   Replicas compact with a retention of 0 to 2 s or an hour, and on random requests.
3. All faults end, except that clocks stay wrong. Within 60 s all replicas must be ready, at one
   watermark, free of flipped bits and down to heartbeats. Each must then acknowledge a write, pass
   an audit, serve every token, and answer like all the others.
4. Three tenths of the seeds let all history expire, compact, and check that only winners remain.
5. A tenth of the seeds go on to count the bytes that cross regions, and to write in a partition.

Each promise has one file in `src/checkers/`. The ground truth is what clients sent and what the
fake disks were given. The model derives each entry's rank from the documented rules and its fields from the requests, and
evaluates reads by brute force. An acknowledgement is checked by searching two devices' synced
bytes for the frame. The model shares the entry parser, the embedder, the score function and the hash
that orders equal timestamps with the product.

`tracing` events are counted by message. The fixed seeds must emit every line of
`tests/simulator/required-events.txt`; add a line there for each new rare path.

## Decisions

**Workers run on coroutines.** A disk call suspends its thread for a drawn latency, so reads, ticks,
messages and other workers run in the middle of a commit, flush or merge, and a crash finds several
jobs half done. Two simpler designs were rejected without being built. Atomic worker steps cannot
show a race between two syncs, which is how the one durability bug arose. Running the event loop from
inside a disk call nests the steps, so the job that starts first always ends last.

**Destructive faults are tried and then checked.** A bit flip, wipe or restore is undone only if it
destroys the last intact copy of a frame that two disks have synced. "Acknowledged" was too narrow a
test, since a confirmation may be in flight. A budget of one bad disk at a time would be too wide: it
excludes different damage on every replica, which is what salvage exists for.

**Compaction is checked where it is written.** E1 sees each entry of a rewritten segment, and demands a
reason from the model when one first becomes bare or a skip. The other checkers accept a smaller form
only for those entries. Random reads never met a bare winner in 400 seeds, so a read now follows each
commit of a compacted entry. No fixed seed gives a skip to a ready replica before what superseded it,
although restored disks are cut off for that purpose. Only a scenario covers this.

**The model has one slot for each field.** Clients use three metadata keys, so replacing the metadata is three plain writes, and a merge takes the
greatest rank of each slot. The product's sparse revision tables, heads and parents have no counterpart in it. Each new entry must equal the model's
merge of what its replica held, plus its request. Compaction may shrink an entry only if the model resolves the same state without it.

**A request is checked against every state since its arrival.** A write is planned, queued and committed while entries arrive and clocks jump. Each
process therefore records its watermarks and clock offsets. An import's outcomes, an erase's count or a failed precondition must fit one of those
watermarks exactly, and a timestamp must fit the range of those clocks.

**Conflict reports have two bounds.** A writer has certainly seen what its replica held at the request's arrival, and certainly not what is outside
the closure of its log and token. A report is forbidden in the first case, required in the second, and optional between them.

**Merged states are sought out.** The next update ends one, so 400 seeds with random reads met only 577. Sessions now also update a random live memory
on several replicas at once, and a read follows each commit that merges. That gave 2,186 in 150 seeds, ten times the rate.

## What is faked

| Real | Fake | Not modelled |
|---|---|---|
| `SystemDisk` and the kernel | Page cache and device per file, dirty sectors, unsynced names, capacity, write-back errors reported once per descriptor | Read errors, misdirected writes, failed removes, the directory lock |
| Peer transport | Two ordered queues of encoded messages per link, with delay, stalls, resets and duplicates | TLS, handshake, framing, bandwidth, corrupt messages |
| HTTP server | Direct calls, non-blocking first; `behind_token` is returned without the wait | Parsing, authentication, token signatures, throttling |
| Clients | The documented retry rule, with a random replica for each attempt | Health tracking, retry budgets, connection pools |
| Threads | Switches at disk calls only; one thread for blocking requests; recovery takes no time | Races between two in-memory steps, lock-order deadlocks |
| Clocks and incarnations | Drawn from the seed; jumps of up to 20 minutes, and of up to 55 hours for a region that restarts | Drift |

Data is small: a few hundred entries. Assistants that span many index chunks, and log reads of more
than one buffer, are left to other tests. Three events of the product never occur in the fixed seeds:
a failed removal of a run, invalid frames from a peer, and a read that restarts on a newer snapshot.

A lock must not be held across a disk call other than `remove_file` if another simulated thread takes
it too. That would block the only OS thread; the binary reports such a seed after two minutes.
