# The token of a session with many requests in flight

## Problem

At [ten times the rate](ten-times-the-rate.md#the-hot-assistants-collapse-is-in-the-client), one session of the Rust client fell behind after a burst and never recovered, while its replicas were 43% idle.

Concurrent writes return parts that each name only their own sequence. The client dropped a part only if the merge of the others covered it, which a merge does by joining the oldest of more than four ranges. That join is not monotonic, so the client also kept every dropped part, to take it back.

The first guess, from the profile, was that merging all pairs of parts was the whole cost. Reading the code for the fix showed two worse causes:

- Each request holds a snapshot of the token, so each response copied the whole list of dropped parts.
- Consecutive sequences never form five ranges, so **no part of a burst to one idle replica was ever dropped.** 400 concurrent writes left a token of 28 kB, near the limit of a request's headers. The existing test used three origins in turn, whose sequences have gaps.

## Options

| Option | Verdict |
|---|---|
| Merge prefixes and suffixes instead of all pairs | Kept. Alone it leaves the copies and the unbounded token. |
| Keep the dropped parts in an interval map, outside the snapshots | Rejected by reasoning. It makes a response logarithmic, but consecutive writes can be dropped only if the replica merges the parts in one particular order. |
| A replica joins all ranges of different parts | Rejected by reasoning. Every pair of concurrent writes would be told of any loss between them. |
| The client writes the dropped ranges into unsigned parts, `AA!ORIGIN!FIRST!LAST` | Chosen. The client has no state beside the text. |

A range only selects which losses are reported to the session that sends it, so it needs no signature. A replica takes it only for an origin that a signed part lists, and only up to that part's sequence. So a forged range cannot cause a wait, and a token has at most four for each origin, whatever its length.

## Result

A loop merged the parts of concurrent writes while it held a snapshot, as the client does. These are single runs of optimized builds, in wall time, on a machine with a load average above 60.

| Writes in flight | Before, µs per response | After | Token before, bytes | After |
|---|---:|---:|---:|---:|
| 100 consecutive ones on one origin | 686 | 3 | 6,899 | 97 |
| 400 consecutive ones | 5,381 | 56 (descheduled, probably) | 28,145 | 100 |
| 400 on six origins, with gaps | 260 | 146 (likewise) | 2,117 | 1,226 |
| 20,000 on six origins, with gaps | 6,351 | 25 | 2,141 | 1,274 |
| 20,000 on two origins, with gaps | 2,430 | 8 | 713 | 423 |

`a_burst_of_writes_leaves_a_short_token_that_another_replica_accepts` sends 500 concurrent puts to real processes.
One test had required that the token contain the text of each of seven concurrent parts. It now requires that the decoded token include each of those writes.
