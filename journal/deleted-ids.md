# Deleted ids and idempotency keys in RAM and on disk

**Unfinished.** Only [the tombstones of cached views](#tombstones-in-cached-views) are in the product. The rest is `experiments/deleted-ids/packed-blocks.patch`, for commit 38ba223.

## Problem

A deleted id keeps 320 B of disk, against a goal of 150 B and no RAM. These structures grow with the history (computed from the formats):

| Structure | RAM | With the patch |
|---|---|---|
| Bloom filters and page directories of row runs | 2.3 B per row: 414 MB for two hours of idempotency keys at 25,000 a second | Stored in sections, cached within 1/16 of the budget |
| Maps of compacted segments | Up to 24 B per live entry or delete | About 10 B per live entry |
| Log summaries | 24 B per origin and MiB ever written | Per MiB that is still stored |

## Design

A compacted segment stores consecutive deletes, bare entries and skips in packed blocks, which unpack to the same bytes. In a unit test with twelve
origins, a delete takes at most 70 B. Row merges record each entry's form, after which the positions inside blocks leave RAM.
Memory-mapping the structures was rejected without a build: a page fault would block an event loop, and a page that is read again has no checksum test.

## Results

- **166 B per deleted id** in one run with batches of 500, so the goal is still missed. The index keeps its tombstones.
- A repair never ended (simulator seed 87). It kept a row while a merge marked that row as bare. The patch fixes that.
- **Open:** before that fix, seeds 386 and 499 of 800 violated E1: a replica served with a skipped winner. In 499 the last copies of two adjacent entries
  were unreadable, and both became skips. Probably each was taken for the other's superseder, which would not depend on the patch. Both seeds passed
  after the fix and a rebase, which proves nothing. Seed 481 violates S3 throughout. None of the three was run without the patch.

## Tombstones in cached views

A cached view kept a record of about 136 B for every id that its assistant had ever deleted, and busy assistants delete the most.

| Option | Result |
|---|---|
| A horizon below which arriving entries are looked up in the rows | Every update of an old memory is below it, so each replica would read rows while applying. Not built. |
| Exact tombstones of 24 B | Still grows at a sixth of the rate, and needs a second comparison of versions. Not built. |
| **Drop them from the view, keep a 32-bit hash of each id, and load the view again on a hit** | Chosen. The runs keep the tombstones, so no stored data changes. |

A hit needs a record with content, a generation that is not above all dropped ones, and no live version of its id. A new put of a deleted id therefore causes no load.
A deleted id now costs 5 to 10 B of RAM in its view, and only while that is cached. Sixty simulator seeds loaded 91 views again. The gain in reads was not measured by itself.
The segment maps and row filters still grow with deleted ids, and a deleted id still takes 327 B of disk.

## Not built

**Dropping tombstones from the index runs.** That every member holds a delete is not enough: a replica with an old disk can still write a lower version,
which would then be live in the index. The oldest run could store the greatest timestamp that it dropped, and a view could look up the rows for an
unknown id that was created before it. An add with an opaque key always needs that lookup, since its repeat has a new creation time.

**Hash partitions of the runs.** A full merge still needs a second copy of the index, and a purge still merges all of it.
