# Index layout

## Problem

A replica holds 400 million memories of 3 million assistants: 133 on average, and a million at
most. It applies five writes per search, and 750,000 writes a second during catch-up. The index
takes about 600 B per memory and the RAM target is 320 B, so many searches start from files.
A write therefore must not read anything, and loading an assistant must not parse anything.

## Design

- A **chunk** is up to 1,024 records of one assistant, sorted by id. Its bytes are the same in
  memory and in a run file. A record is an 80 B slot, 8 B of factors, an 8 B extent, the code, the
  id and the metadata text.
- A write appends a pointer to its **tail**, where records are chained per assistant.
- A run's **directory** stays in RAM: about 40 B plus the name per assistant, and 24 B per further
  chunk. It has each block's greatest log position, so a stale view skips blocks with nothing new.
- A **view** is a few sorted segments of shared chunks, with bitmaps that mark each id's winner.
  Readers advance it. New records form a segment, small segments merge geometrically, and a chunk
  is rewritten when a quarter of it is garbage.
- An **erase** is the record with the empty id. The rule that the greatest version wins then keeps
  the latest erase, and it sorts first, so a streaming merge knows it before the first memory.

## Options that were rejected without being built

| Option | Reason |
|---|---|
| Update cached views on the commit thread | It adds a cache lookup and a lock to every write, also for views that are never read again. |
| A hash table of ids per view | Every cold load would build it. Sorted chunks also serve merges and id-ordered lists. |
| One buffer for all of an assistant's chunks in a run | A rewritten chunk could not be freed. There is one read per chunk instead, which is one per run up to 1,024 records; blocking loads prefetch 32 ahead. |
| Merge a view into one segment when it is loaded | It copies a large assistant twice and does not speed up the scan. Merges beyond one chunk wait until there are more than 32 segments. |
| A heap of all score bounds | A top 10 reads only 13 to 18 entries. The heap holds the maximum of each 32 bounds instead. |
| Skip a candidate whose embedding has the hash and the bound of a scored one | It reads 10 of 3,000 copies of one embedding, but a constructed collision [hid a result](bugs/hash-collision-hid-result.md). |

## Numbers

`cargo run --release -p recallstore-index --example measure_index 1000000`, on one thread of a
32-core AMD EPYC VM, dimension 384. Figures are CPU time, the median of three runs. Runs are in the
page cache, and log reads are excluded. The build included the inline id comparison described below.

| Per entry | Encode | Append | Flush | Merge of 4 runs | File bytes |
|---|---|---|---|---|---|
| About one entry per assistant | 0.62 µs | 0.14 µs | 0.92 µs | 0.54 µs | 683 |
| 133 entries per assistant | 0.59 µs | 0.12 µs | 0.61 µs | 0.47 µs | 611 |

The next table is in µs. Each assistant is spread over five runs and a tail.

| Memories | 133 | 3,000 | 30,000 | 1,000,000 |
|---|---|---|---|---|
| Top 10, view in the CPU cache | 6.2 | 59 | 368 | |
| Top 10, view in DRAM | 11 | 105 | 909 | 34,800 |
| The same, worst run | 14 | 141 | 1,115 | 39,900 |
| Top 10, view not loaded | 59 | 778 | 7,640 | 305,000 |
| List 100 by id | 26 | 32 | 28 | 47 |
| List 100, newest first | 32 | 99 | 615 | 40,500 |
| Append one entry and advance the view | 6.2 | 6.8 | 12 | 32 |

The search targets leave the index about 7, 52 and 420 µs. They are missed once a view is in DRAM:
30,000 codes in 909 µs is 13 GB/s, and the targets assume 30 GB/s. The same search takes 368 µs from
the CPU cache, so memory traffic is the limit, and shorter codes are the next thing to try.

## Wrong guesses

- The first measurement gave 43 µs for a cached view of 133 memories. A profile put 30% of all
  samples in the binary search of the test's own log. The example now replays recorded reads.
- Encoding seemed to cost 2.5 to 3.9 µs with many assistants. That case ran first, and 78% of the
  samples in that phase were the kernel clearing fresh pages. Later rounds take 0.5 to 0.6 µs.
- `memcmp` had 10% of the samples, so conflict resolution got an inline comparison of the first
  8 bytes of two ids. A cold search of 30,000 took 7.3 ms (7.0 to 7.5) before and 7.6 ms (7.3 to
  9.3) after. The change was removed.

## Known limits

- A view that exceeds its cache shard is loaded again for each query. A cache below 8 GiB has one
  shard, and shards of a larger one have at least 4 GiB.
- Tombstones stay in views, at 88 B plus the id.
- A newest-first page is linear in the assistant's size. The `$updated_at` column could order it.
