# One cache, and what it evicts

## Problem

Release 0.2.0 had one cache for index views and one for log entries, with fixed shares of the memory. A write left both stale, and the entry cache kept
whatever was read last. In the steady state it made 5.8 device reads per search, at 2,800 answers per core, and refused 0.27% of the searches.

## Design

- One object holds an assistant's view and some of its entries, by log position. The entry at a position never changes, so a hit needs no validation.
- A commit from any origin replaces the entries of cached assistants. A flush first advances all cached views, so none reads the new run.
- The priority is the assistant's recent frequency times the reads that one byte saves. The unit is one small read, and 32 KB of transfer count as one.
  An entry is a result in about 16 of `live_count` searches, so large assistants lose their entries first, or get none admitted.
- Frequencies live in a fixed table by name hash, so they outlast an eviction. Lookups within a burst count less, since only the first could have missed.
- An eviction samples 16 assistants. The prototype's global lock was not kept.

## Results

Steady state with 4 million memories and 1,317 MiB, one run each on different 32-core machines, so only the counts compare.

| Build | Reads per search | Of those, entries | KB per search | Answers per core |
|---|---:|---:|---:|---:|
| 0.2.0 | 5.8 | | | 2,800 |
| One cache, seconds 60 to 420 | 2.43 | 2.06 | 37 | 2,970 |

The parts were not measured apart. [The twelve machines](twelve-machines.md#the-first-run-of-the-product) ran with tombstones dropped from the views too.

**Wrong guesses.** A unit test expected a small assistant to be evicted as a whole. By the model, entries are always worth less per byte than their view, so they go first at every size.
A review found that an evicted assistant could still admit entries, which nothing counted, and that the entry tables never shrank.

## Entries inside the index: built, and rejected

[entry-blocks.patch](../experiments/entry-blocks/entry-blocks.patch) applies to f877535. Each run stores copies of a small assistant's live entries in one block after its chunks.
A search with two or more misses in that run reads the block, and caches its live entries. `EXPERIMENT_COPIED_COUNT` is the greatest size of such an assistant.

Each cell is one steady-state run on an 8-core machine of its own: 2 million memories, half the peak's rate, seconds 95 to 215. No verified answer was wrong.

| Reads per search / KB per search / MB/s written | 0 | 64 | 128 | 256 |
|---|---|---|---|---|
| 706 MiB | **1.94** / 28 / 45 | 2.53 / 50 / 74 | 2.13 / 44 / 69 | 2.21 / 65 / 93 |
| Half the RAM | 4.64 / 57 / 49 | 4.85 / 78 / 83 | 4.24 / 88 / 96 | 3.77 / 123 / 105 |
| No affinity | 4.56 / 58 / 46 | 4.71 / 64 / 60 | 4.33 / 88 / 86 | 3.44 / 136 / 95 |

The model had predicted a third of the reads. At size 256, reads of entries fall by 16% to 57%, but the larger merges read more and displace the index from the page cache.
Bytes written double, the peak disk use rises by half, and 0.9% and 13% of the writes were refused as `index_backlog` in the last two rows. So the size stays 0, and the code is not in the product.
A lost region was not compared, because the steady state cannot show one.
