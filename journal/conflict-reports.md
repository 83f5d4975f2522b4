# Exact conflict reports

## Problem

Release 0.2.0 found conflicts by following each entry's parents back to the write that it might have seen. Retries and compaction break those chains. In one run, 59 of 1,861 lost writes had no report.
Others were false, or named the wrong winner, and none named a field. An update that arrived after a later one of its field was acknowledged, and its value was in no entry, trace or report.
Listing conflicts scanned all rows, even if there were none.

## Options

| Option | Result |
|---|---|
| Chains of parents, with rules for missing links (0.2.0) | Each rule added a case, and the checker needed two wide exemptions. |
| A version vector in each entry | Exact, but it grows with every restart. Not built. |
| **Each entry records the positions that it replaced (chosen)** | One comparison with the next write of the field decides. It needs no other entry and no clock. |

The price is that a put or delete of an updated memory reads that memory's entries, to record its field revisions. Every keyed add also looks its id up, which the Bloom filters nearly always answer.

## Finding the memories to examine

Applying an entry must read nothing. A worker follows the applied rows instead, and compares each only with the part of the log that its origin may not have seen. Between connected members that is less than a second.
It keeps the memories with concurrent writes in a bounded set. The set is not stored, so a list scans the rows for one retention after a start, and after the set overflows.

This makes the `superseded` mark necessary for a list, and not only for the receipt: a late write's replica had seen everything before it, so the worker would pass over it.

## Merging before a purge

After concurrent updates, one entry can supply a metadata key and still hold a text that another has replaced. A purge kept that entry whole, so a removed phone number survived it.
A purge now first writes an update that stores the merged state, after which the existing rules make the siblings dead. Members wait 500 ms for each one before them by name, so that usually one writes it.

## What the simulator found

| Finding | Seeds | Change |
|---|---|---|
| A repeated add that arrived after a put of its id was in the trace, but not in the list. | The fixed seeds | An add is marked as superseded too. |
| The same after an import of its id | 1 of 16,800 | Likewise |
| A put was marked as superseded by its own first attempt. It was executed again, because compaction had removed a part of that attempt's frame. | 9 of 7,440 | The planner compares the winner's request. |
| Of two puts with equal timestamps, one that had arrived superseded was named as the winner. | 3 of 7,440 | No memory continues from such an attempt. The checker had the same gap. |
| An import that replaced a memory lost to an erase that its session had seen. | 4 of 16,800 | It waits for its session, as an update does. |
| The checker demanded a report whose entries were both aged. It had chosen another attempt of the winner than the product. | 2 of 7,440 | The checker takes the greatest attempt. |

**A wrong guess** was that first attempts of adds could skip the lookup, since nothing can know their id. A hedged copy can be acknowledged, and its id be put, before the first attempt arrives.
