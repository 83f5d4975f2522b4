# The RAM of segment maps

## Problem

With dropped tombstones, the segment maps and row filters still grew by a fifth between turnovers 3 and 10, for no known cause. With retained ones, they took 165 MiB of a replica's cache after twenty minutes at the peak.

## The cause of the growth

Only the maps grow. From turnover 2 to 5 they went from 3.1 to 4.0 MiB, while the filters stayed between 1.4 and 1.6. A map has one extent for each stretch of adjacent live entries, and one for each compacted range between them.
The load writes all memories without gaps, so they begin with almost no extents. Traffic is uneven, so the memories of rarely written assistants survive many turnovers, and lose their neighbors only slowly.

The segment files of one run on a loaded machine show that:

| MB of entries / thousands of extents | After 0.7 GB of log | After 1.8 GB | After 3.4 GB |
|---|---|---|---|
| Segments that start in the load | 211 / 47 | 156 / 61 | 126 / 63 |
| Later ones | | 54 / 48 | 127 / 107 |
| The last 600 MB of the log, with the tombstones | 133 / 171 | 156 / 154 | 121 / 220 |

The last row follows the write rate, which varied in that run. In the [final curves](background-cpu.md#the-final-curves), the maps had 1.39, 1.59, 1.72 and 1.76 MiB after 3, 5, 7 and 10 turnovers.

So this is no leak. It ends at two extents for each live memory and each tombstone, and a store that was not loaded in bulk is near that from the start.

## Options

| Option | Result |
|---|---|
| Read maps from the disk on demand | Not built. A cold read of an entry would take two device reads. |
| Differences as variable-length integers | Not built. About as small, but a lookup decodes half of a group. |
| Two 16-bit differences, and a new group when one overflows | Not built. A sparse old segment would take 20 bytes for each extent. |
| **Groups of 32 records, each as wide as its group needs** | Chosen. A lookup is two binary searches. The form on disk is unchanged. |

## Results

Old and new builds ran at the same time, as in [background-cpu.md](background-cpu.md).

| MiB of maps, and of filters | Before | After |
|---|---|---|
| Dropping, turnover 5 | 4.03 + 1.60 | 1.61 + 1.76 |
| Retaining, with 780,000 tombstones and 500,000 memories | 10.18 + 7.92 | 4.10 + 7.79 |

A tombstone therefore takes about 10 bytes of maps instead of 24. The filters and page directories add about 4, and as much again for two hours, for the idempotency keys. Those were not changed.
