# One eager second copy, and batches for everything else

## Problem

Release 0.4.0 decided urgency by topology. Every peer of the origin's region received, committed and confirmed every write at once, and every other stream was batched for 20 ms. That was wrong in both directions.

- With four replicas in a region, a write caused four commits of two syncs each, although it waits for two.
- With one replica in a region, the second copy travelled on a batched stream and was committed by a tick. The write p50 was 14 ms on one machine, where two commits take 2.

Longer batches were the largest gain of the prototypes in `experiments/cpu-experiments/`, but they would also have delayed region durability and readers with a token.

## Design

Urgency is now a property of entries. `Message::Expedite` says that a request waits for an origin up to a sequence. A source that gets it sends at once, and a subscriber commits and confirms at once.
It changes only when steps happen, so losing it costs at most the batch delays. The second copy, region durability and a waiting token all use this one message.

| Choice | Alternatives, and why not |
|---|---|
| The origin chooses its second copy. | The prototype derived it from the names on both sides. That has no way to react to a peer that is connected but hung. |
| The order is the region's next member by name, then other regions by round trip. | A ring over all members would send writes to the farthest region. The round trip is rounded to 8 ms, so that noise rarely reorders peers. |
| A peer is slow after a round trip plus 30 ms. For 1 s the next peer is then eager too, and the slow one stays eager. | Replacing the slow peer would send the writes of a two-replica region across regions after every hiccup. |
| A separate message, which precedes the frames in the same write. | A flag on the frames cannot expedite entries that an earlier batch has delivered. |
| A relay forwards after each commit, without a batch of its own. | A second timer would make four waits of 50 ms. |

A stream used to become live when it lacked nothing at a tick. With batches in flight and fixed phases that may never happen, so it now suffices to commit within 400 ms what was offered.

## Gains

[The fixed cost](fixed-cost.md) has the method and all runs. Three replicas in three regions, without a delay between them, at 1,000 operations a second:

| Build | Write p50, ms | Write p99, ms | µs per operation |
|---|---|---|---|
| 0.4.0 | 14.2; 13.1; 14.3 | 32; 30; 30 | 580; 507; 666 |
| With this change | 3.1; 2.5; 2.7 | 6.1; 6.7; 5.5 | 740; 639; 715 |
| With the later steps too | 2.8; 2.0; 2.6 | 7.2; 4.2; 4.9 | 631; 494; 615 |

So a lone replica pays a quarter more CPU for the latency, and the later steps return it. With twelve replicas this change alone saves 7% to 11% in the two undisturbed runs, and 3 of 19 context switches per operation.

## Costs

- A read without a token sees another replica's write up to 150 ms plus the delay between regions later. The simulator asserts that bound (`batching.rs`). Within a region it is 100 ms, where it was one commit.
  On nine processes in three regions without a delay, on a busy machine, 200 sequential writes were readable everywhere 90 ms after their acknowledgement at p50, and 104 ms at p99. With the token, nine reads in turn took 12 and 21 ms.
  So concurrent writes of different sessions are more likely.
- A reader whose token names a write of its own region now waits for a round trip and a commit, unless it is on the origin or the second copy.
- The first write after the second copy hangs waits 30 to 80 ms longer. The first of three peers used to answer. With a paused process that write took 39 ms, and the next 599 took 2.5 ms at p50 and 12.5 ms at most.
- A lost region loses the last 50 ms of its writes plus the link's delay, instead of the last 20.
- If every disk needs over 30 ms, all peers count as slow and all become eager. That was observed at a load average of 100, where the change saved nothing.

## What failed

- Three scenarios assumed that a write in one region wins over one that another region took 3 ms earlier. Version clocks differ by up to the delay between regions, and they had passed by the timing of the start. They now wait 40 ms.
- A scenario of a known checker fault needed a loss to be declared before a refill reached it. Backlogs are now committed on arrival, so it holds the refill back explicitly.
