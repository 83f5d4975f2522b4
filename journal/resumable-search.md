# A search resumes after its disk reads

## Problem

A search that missed the cache failed with `RetryCause::DiskRead`, and [started again](cold-reads.md#in-the-product) after the reads. So it prepared its query, evaluated its filter and scanned its codes once more for each round of reads.
On twelve machines, 13 to 16% of the searches did that at the peak, and 27% at twice the peak.

## The price

A build with a separate function for repeated attempts ran `tools.peak steady-state` with 600,000 memories and 400 MiB, where 20% of the searches were repeated. These are shares of its request threads' samples.

| Part of the repeated searches | % |
|---|---:|
| Copying, checking and scoring the entries, which is needed anyway | 2.1 |
| Scanning the codes again | 2.3 |
| The filter, the query and the view | 1.4 |

So resuming could save 3.7% of the request threads, or 2.2% of the replica.

## Options

| Option | Verdict |
|---|---|
| The search is a future, which is pending only while it has deferred reads | Chosen. The compiler stores the candidates, which borrow the view, and the code reads from top to bottom. Blocking callers and the simulator poll it once. |
| A struct that owns the search's progress | Not built. The candidates would need indexes instead of references, in the hottest loop. |
| Also resume after the reads of index blocks | Not built. They precede all work of the first assistant, and a newer snapshot is less often stale. |

A suspended search holds its snapshot and its view. It is kept only while it has a disk permit, so their number is bounded. One that must wait for a permit starts again, as before.
The nested closures that visited a scope's views became `AssistantScan`, because a closure cannot suspend its caller.

## Result

Builds with thin LTO of c5a0a358 and ef5253c2 alternated on an idle machine, with 600,000 memories, 280 MiB and 48,000 operations a second. The request threads took 120, 133 and 147 µs for each answer before, and 125, 127 and 139 after.
**The expected gain is within that noise, so none is claimed.** The runs should have had one seed: the measured replica's share of the traffic varied from 3,600 to 5,500 a second.
`a_suspended_search_reads_each_entry_once_and_has_the_same_hits` counts the work instead.
