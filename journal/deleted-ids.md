# Deleted ids and idempotency keys in RAM and on disk

**Unfinished.** The code is `experiments/deleted-ids/packed-blocks.patch`, for commit 38ba223.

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

## Not built

**Dropping tombstones from the index.** That every member holds a delete is not enough: a replica with an old disk can still write a lower version,
which would then be live in the index. The oldest run could store the greatest timestamp that it dropped, and a view could look up the rows for an
unknown id that was created before it. An add with an opaque key always needs that lookup, since its repeat has a new creation time.

**Hash partitions of the runs.** A full merge still needs a second copy of the index, and a purge still merges all of it.
