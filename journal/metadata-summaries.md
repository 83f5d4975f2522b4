# Filters on large metadata

## Problem

Release 0.4.0 indexed metadata of up to 512 B whole, and larger metadata not at all. Every filter then read and parsed the log entry of each such memory, in every
query. With 30,000 memories and a filter that matches 3, a search took 0.3 ms of CPU with 420 B of metadata and 41 to 44 ms with 540 B. LangGraph crossed the limit
with a value of nine fields, because the adapter stores a digest of each.

The limit of metadata is 64 KiB, and the index must stay small, so a larger threshold would only have moved the problem.

## Options

| Option | Outcome |
|---|---|
| Index all metadata | Not built. A chunk could reach 64 MiB, and a cold search would read every document that a client keeps in its metadata. |
| Only build columns from the entries, and cache them | Not built. Each cold search would still read every entry, and most searches of the main job are cold. |
| A Bloom filter of paths and values for each memory | Not built. It decides neither ranges nor matches, and 64 KiB of short fields need several KiB of filter. |
| A separate columnar file | Not built. A cached view refers to no file, which is what lets it survive merges. |
| **A bounded summary in the record, and columns from entries for the remainder** | Chosen. |

## The summary

Metadata of up to 512 B is its own summary, so the usual write parses nothing. Larger metadata is rewritten into at most 2 KiB of JSON with placeholders:

- A string over 256 B becomes a 32-bit hash. That decides `$exists`, every condition of another type, and every inequality. An equal hash leaves the row undecided, so a collision costs a read and changes no answer.
- If all keys of an object fit, each is kept, and values are added shortest first. A missing key is then known to be missing. Nested objects share the remaining room equally.
- Otherwise the shortest members are kept, and a marker says that others exist. It also says whether any of those has a dot, because `"a.b"` and `{"a": {"b": ..}}` spell one path.

Placeholders start with the bytes 0xFE and 0xFF, which UTF-8 lacks. Columns parse summaries with the scanner that they already had.
A filter now reports which rows it could not decide, so a memory with a long field is no longer read for a condition on a short one.

## The remainder

No bounded summary can hold thousands of short fields, and a memory that was merged from concurrent updates has no summary. Their rows stay undecided, and each chunk counts the entries that filters read and reject.
When that count reaches half of the undecided rows, the next filter reads those entries once and completes its columns, at most four in a pass.
Completing at once would make a filter that rejects few memories read all of them instead of about 20. With the count, no sequence of queries reads more than about three times what the better choice would have read.

So for this shape the first two selective searches after a load still read every entry. Later ones read only their matches.

## Measurements

CPU of one replica, on a machine with a load average of 70 to 230. Old and new ran alternately or at the same time. The filter matches 3 memories.

| Metadata | Memories | Warm search in 0.4.0, ms | Now | First and second search in 0.4.0, ms | Now | Write in 0.4.0 / now, µs |
|---|---:|---:|---:|---|---|---|
| 540 B, three runs | 30,000 | 41.1 to 43.8 | 0.37 to 0.49 | | | |
| A string of 60 KB | 1,300 | 41 | 0.37 | 127, 42 | 2, 1 | 330 / 327 |
| An array of 1,536 numbers | 4,700 | 81 | 0.41 | 125, 52 | 3, 1 | 158 / 167 |
| Like LangGraph, with 10 fields | 21,000 | 25 | 0.37 | 164, 27 | 28, 1 | 27 / 43 |
| Like LangGraph, with 200 fields | 4,700 | 29 | 0.48 | 92, 37 | 17, 1 | 99 / 156 |
| 1,000 fields that are shorter than the filtered one | 4,700 | 388 | 0.48 | 460, 404 | 604, 88 | 173 / 469 |

The summary alone accounts for the first five rows, and the completion for the last. From the second row on, these are single runs, and only 0.4.0 was built with LTO.
The new build also derives the terms for keyword search, so the last column overstates the summary's cost.

## Costs

- A summary costs up to about 0.3 µs for each member of the metadata, on every replica.
- The index grows by up to 2 KiB for each memory with large metadata, where it had nothing.
- Range and substring conditions on a string over 256 B, and conditions on an array that does not fit, still read the entries in each query.
