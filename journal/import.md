# Import and export

## Ids for lines that have none

A repeated import must duplicate nothing, and equal lines must stay distinct. The first three options were rejected on paper.

| Option | Problem |
|---|---|
| Adds with an idempotency key for each batch | An add's id depends on its whole batch, and batches depend on timing and on edits. |
| A hash of the content and the line number | Removing a bad line changes the id of every later line. |
| A hash of the content and its occurrence count, counted in memory | Memory grows with the file. |
| The same, counted in a temporary file (chosen) | At least two system calls for each line. |

The hash covers parsed values, so a file that a tool has rewritten with other spacing or key order keeps its ids.

## Batches

A batch belongs to one assistant. Batches wait in one queue of 64 MiB and grow while they wait, so interleaved assistants share requests exactly when
the cluster is the bottleneck. A batch waits while an earlier line of one of its ids is in flight. Without that rule the ordering test fails.

The bytes in flight follow the latency, because a replica refuses a write whose 250 ms timestamp window has passed. For the same reason a batch has
128 KiB: at 2 Mbit/s, two batches of 512 KiB would exceed even the largest window of 4 s (computed, not measured).

## Measurements

Single runs of 300,000 base64 lines into six replicas, on a 32-core machine whose host was busy. The export does not depend on these settings, so
its rate shows the host's drift.

| Layout | Setting | Import, memories/s | Export, memories/s |
|---|---|---|---|
| interleaved | defaults | 46,745 | 49,993 |
| interleaved | 800 requests instead of 200 | 52,376 | 50,809 |
| interleaved | a queue of 200 MB | 49,690 | 49,429 |
| interleaved | a window of at least 8 MB | 63,095 | 55,658 |
| grouped | defaults | 80,632 | 55,938 |
| grouped | batches of 512 KiB | 75,487 | 60,166 |
| grouped | a window of at least 8 MB | 111,231 | 75,779 |

The guess was that the request limit or the queue would bound interleaved files. Neither changed the rate by more than the noise. The larger minimum
window was about 35% faster twice, but the export was also 11% and 35% faster in those runs, and it would break slow links. The defaults stayed.

The slowest import (16,404/s) was the first run after the build, and the replicas used three times their usual CPU per memory in it. Its cause is not known.
An open question for a quiet machine is whether the window shrinks too far when a sync stalls.

The export fetches one page at a time, because each cursor comes from the previous page. The server's 10 to 20 µs per memory accounts for most of its
time. Fetching ranges of assistants in parallel is the next step, and was not tried.

On a quiet host, with 300,000 lines, grouped arrays gave 52,697 memories a second in the machine's first run and 122,972 in its second.
Server CPU fell from 98 to 42 µs per memory, which suggests the cost of touching fresh memory. Interleaved base64 gave 108,757.

## An import that undoes nothing

A second run wrote every line again, which undid later updates, deletes and erases. Reading each id first would race, and would be wrong on a lagging replica.
`POST A/import` instead writes only ids that its replica never held, as the lowest version, and reports the others.

That alone makes the first line of an id win, where the last one is documented to win. Two passes over the input would restore that, but not for a pipe.
So the CLI records, in a temporary hash table, the content hash of each id's latest stored line. A line that is `different` replaces the stored version only if that has this hash,
with `If-Match`. Skipped lines are reported at the end, because on a second run the early lines of such an id differ although the last one is stored.
The cost is one read and one write of the table for each line, and two more requests for each repeated id.

At first such a replacement was an ordinary update. That was wrong twice: it replaced a user's update that had an earlier line's content, and during a partition it beat updates that its replica lacked.
Spooling a pipe for two passes would need disk space for the whole input. So the replica now makes the replacement, only over a version that imports alone wrote, and its field revisions count from zero.

An export can hold metadata that concurrent patches merged beyond 64 KiB. Each of 64 members can add that much, so imports and entries accept 4 MiB.
Above 64 KiB an update may enlarge no key. Comparing only the total would let repeated merges grow without a bound.
