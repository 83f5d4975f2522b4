# An assistant that outgrows the cache

## Problem

A view was cached whole or not at all. Once an assistant exceeded three quarters of the cache, each request read its whole index from the runs, even to find three memories.

## Options

| Option | Outcome |
|---|---|
| Cache the blocks that fit | Not built. Each request would still resolve the winners of all slots. |
| Cache the range of ids that fits | Not built. Its cost rises smoothly, but a search just beyond the limit would still read a third of the index, and so stay about 100 times slower than before. |
| **Cache the view without its codes** | Chosen. The codes are about three quarters of a view, and only vector searches use them. |

Lists, counts and deletes by filter use such a view as it is. A vector search uses it if its filter matches at most 1 in 64 memories, and then scores each match from its entry.
A broader search reads the runs as before, and leaves the view in the cache. It replaces the view by a whole one once that fits again.

The directory of a run does not say how many bytes of a block are codes. So the load projects its size after every four blocks, reserves that much, and gives up when the projection does not fit.

## Measurements

CPU of a search whose filter matches 3 memories, with `memory_budget_mb = 160` and the files in RAM. These are single runs with LTO on a busy machine.

| Memories | 0.4.0, ms | Now |
|---:|---:|---:|
| 70,000 | 0.43 | 0.50 |
| 210,000 | 39 | 0.61 |
| 330,000 | 91 | 1.2 |

## Limits

This moves the limit about threefold, and does not remove it. Memories without embeddings, or with 2 KiB of metadata, gain little. Keyword searches do not use such a view.
The two designs can be combined: a range of ids without codes would make the next limit gradual.
