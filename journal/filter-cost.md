# The worst case of a filter

## Problem

A filter could have 1,000 conditions, and each one folded, parsed or scanned a value again. The event loop's work budget assumed short values and
0.25 ns per byte. A scan on a blocking thread continued after its client had gone, so each retry added another.

## Measurements

CPU milliseconds of one search that matches nothing, read per thread from `/proc`. One run each, at `opt-level` 1 on two busy cores.

| Memories | Conditions | Event loop, before | After | Blocking thread, before | After |
|---|---|---|---|---|---|
| 4 with 64 KB of Greek text | 1,000 `$icontains` | 17 | 2 | 6,429 | 16 |
| 4 with 6 KB of it | The same | 156 | 2 | 625 | 2 |
| 4 with an array of 32,000 numbers | 1,000 `$eq` | 8 | 2 | 1,780 | 9 |
| 1,000 with 480 B of Greek metadata | 32 `$icontains` | 439 | 18 | 0 | 449 |
| 1,000 with an array of 240 numbers | 32 `$eq` with an array | 379 | 25 | 0 | 359 |
| The same | 1,000 different fields | 8 | 5 | 859 | 800 |
| 5,000 with 70 distinct numbers each | 1 `$eq`, which builds the columns | 221 | 59 | 49 | 215 |
| 4 with 64 KB of `abab...` | 1,000 `$contains` that almost match | 5 | 5 | 692 | 708 |
| 200 of those, in the 4 s after a disconnect | The same | 11 | 10 | 3,802 | 58 |

## Changes

- An entry's text is folded once (rows 1 and 2), and its arrays are sorted once (row 3).
- The budget counts the bytes of terms, the postings and the size of a chunk's metadata (rows 4, 5 and 7).
- A filter may have 32 metadata conditions that fold or parse each term. With 1,000, row 5 had no answer after 100 s in an unoptimized build.
- A filter stops at the next entry or condition once its request is dropped (last row).

## Options that were not built

| Option | Reason |
|---|---|
| A limit on a request's total work | It would refuse a plain `$text` filter on a large assistant, and only after doing that work. |
| Folded and parsed terms in each column | Up to 25 times the memory, for filters that are rare. |
| One Aho-Corasick pass for all substrings | Every condition needs its own answer, and overlapping matches are as many as patterns times bytes. |

## What remains

Substring conditions and conditions on different fields each take their own pass, at up to 3 ns per byte. The event loop can still build one column,
or evaluate one condition on one chunk, before the budget stops it.
