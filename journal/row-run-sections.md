# Sections in row runs

## Problem

With a constant number of live memories, compaction and merges cost more with every turnover of the data. [steady-state-cost.md](steady-state-cost.md) has the method and the curves.
After five turnovers, a profile of those threads in release 0.4.0 showed that copying live data was under a fifth of their time. The rest was work on rows:

| Work | Share |
|---|---|
| Looking up the stored form of a row's entry in the segment maps, which misses the CPU cache | 25% |
| Decoding, encoding and merging rows, with the iterators around that | 24% |
| Inserting keys into the Bloom filter of a merged run | 7% |
| Comparing a deleted memory's versions, and their ages | 9% |

Most of these rows could not be garbage. Each write leaves the row of its idempotency key for two hours, each delete stays, and so does the row of each compacted range, which a repair needs.
The last kind was the worst. It stayed under its memory's key, so every scan compared it with the delete again, and then found that its entry was already gone.

## Options

| Option | Result |
|---|---|
| Mark such a row during a merge, and hide the mark in each lookup | A prototype saved a quarter to a third. Scans still decode these rows and the requests, and every new lookup must remember the mark. |
| Drop the row | A repair could not tell the origin and the sequence of a corrupt compacted range. Not built. |
| **A section of the file for each kind of row** | Chosen. A scan reads only operations, and no lookup can see a compacted range. |

## Design

- A run has four sections: operations, siblings, requests and compacted ranges. Their pages are written in groups of 64, so a merge needs one pass and bounded memory.
- A merge looks up the stored form only for a lower version of a key, for a compacted range, and for a request that wrote content. A delete's request is the kind that lasts, and needs no lookup.
- A request's key has one bit that names its section. Siblings had used that bit, and now have their own class in the filter.
- The filter is sized by keys and not by rows. It has 14 bits for each instead of 12, because the old size had included rows that a merge dropped, and a memory's lookup now takes two probes.
- A merge of all runs starts when a share of them is estimated to be dead. That share was taken from the log's bytes, where a tombstone weighs a sixth of a memory. So the merges kept their interval while the runs grew.
  It is now computed from the number of removed entries, and the interval grows with the runs.
- `Itertools::kmerge` and the adaptors around it took 12% of the profile, against 5% for decoding. `RowUnion` compares the rows inside the scans' buffers instead.

These changes were measured together, as "Sections" in [steady-state-cost.md](steady-state-cost.md).
The row format changes, so the first start of this release derives the rows from the log.
