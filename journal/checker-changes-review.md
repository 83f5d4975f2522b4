# A second reading of the checks that accept more than in 0.4.0

A model that wrote none of these changes compared each with `docs/guarantees.md`. It read the code, and planted no bugs. It narrowed no check, so the gaps below remain.

| Change | As strict as the guarantees? | What it misses |
|---|---|---|
| The simulator's R5 checker takes the backlog of a replica without links from its status. | Yes. Such a replica is the last ready one of its region (W5). The threshold and the 50 s are unchanged, and the check never applied without a healthy peer. | A status that overstates the backlog would restart the 3 s once for each loss of all links. The checker trusted the heartbeat in the same way. |
| Its C5 checker accepts a winner whose generation has the timestamp of a removed erase. | The change is. An erase hides only earlier timestamps, and the winner must be the next write of the field. | Nothing new. The surrounding, older rule accepts any later winner once the next write is removed, although the guarantees only let such a report end. |
| The black-box checker attributes a write with an ETag to the origin in its new receipt, and one without such a receipt to any member. | No | It accepts any member as the arbiter, so it does not check C7. After a 504 it accepts a commit at any later time, which the guarantees allow, but it then has no process whose held entries bound that write (C2). It ignores the `Recall-Time` of refused, replayed and unknown writes with an ETag (C6). |
| `parse_token_timestamp` reads a part `AA~TIME~HASH` as zero. | Yes. The part names a put that the session has not seen, so it sets no minimum for a timestamp (C2). | Nothing that was checked before. This function does not check the wait that the part causes. |
| The conformance hooks substitute a real `token` in valid bodies, and accept the refusal `must end after its start`. | Almost. A schema can state neither a signature nor the order of two parameters. | The refusal is accepted without a comparison of `range_start` and `range_end`, so a valid range that got it would pass. `merged_reads.rs` tests a valid and an inverted range. |
| The load generator counts an unknown write whose cause is `invalid_timestamp` as a failure. | No | The outcome is right if a delayed first attempt is refused while its hedge is in doubt. But the generator does not know which attempt was refused, so it also accepts the refusal of a retry's valid time, which the section Retries forbids. The black-box checker tests that in `timestamps.py`. |
| `clients/typescript/tests/history.ts` lets an unknown delete beat later updates, and ignores the copy that a superseded update stores. | Those two rules are (C3, and "A late write"). The test as a whole is not. | It checks neither the final text of the shared ids nor that replicas agree on it (R3, C1). It accepts any refusal (W4), and the absence of any write whose receipt has `superseded`, without a conflict report (C5). |

The largest gap was C7, which no history checker tested. The black-box check [now does](conditional-writes.md), and attributes each write to its receiver again.

## Faults that were only in the journal

| Fault | Promise | Now in |
|---|---|---|
| Two writes with one ETag succeed while the arbiter changes, or until a heal's backlog has arrived. | C7, as its limits admit | The known issues |
| `If-Match` gets `behind_token` over a slow link. | W4, as the refusals admit | The known issues |
| A forwarded batch gets 504 behind a slow proxy. | W4 across shards | The known issues |
| A revoked key is accepted briefly after a pause of all other shards. | None strictly, because the receipt names the shard, but the answer is wrong | The known issues |
| One name is added to two shards. | The uniqueness of names in `docs/sharding.md`, which admits it | The known issues |
| A trace names a later erase after a compaction, and a batch is reported as lost to itself. | C5 | The known issues |
| A word after an escaped newline is not found. This was reproduced on a running cluster. | None | `docs/search.md` |
| A long keyword query over uncached text takes many seconds. | None | `docs/search.md` |
