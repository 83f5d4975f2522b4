# An independent check of searches, lists, counts and filters

## Question

Keywords, metadata summaries, coarse codes, embedding hashes and skipped tombstones all let a read omit work. Does any of them change an answer?
A tester that had not written them, which is a model, ran real processes against a brute force in NumPy and against release 0.4.0. The ranking check rejected every answer from which it had removed the best result.

## Runs

| Run | Oracle | Answers | Wrong |
|---|---|---|---|
| Two regions of two replicas: puts, updates, mass deletes, erases, kills, deleted indexes, rebuilds, purges, and concurrent writes in partitions. Searches of all three kinds, counts, dry runs and both list orders. | The brute force, and equal responses of all replicas | Over 130,000 | 0 |
| An assistant that grows through the limit of a budget of 24 MiB, with three readers, a writer and rebuilds | The brute force | About 15,000 | 0 |
| Random filters on large metadata with dotted, escaped, duplicate and long keys, and long strings with equal prefixes | 0.4.0 | 8,087 filters, each twice | 0 |
| 14,000 vectors of 1, 3, 65, 384 and 1,537 dimensions: copies, near-ties, sparse ones, and norms over the range of f32 | The brute force, and the bits of 0.4.0 | 4,200 | 0 |
| Data of 0.4.0 with three distinct embeddings, searched by prefix during slow rebuilds with purges and restarts | The brute force | 420 | 0 |
| A delete in a skipped block, after the loss or corruption of row runs, index runs or its own log entry | The count | 7 cases | 0 |

- The brute force's texts have no stems, so it checks the scores and not the stemmer. After a heal it takes the contested memories from gets, which do not use the index.
- Responses of replicas differed five times. In the three cases that recorded their watermarks, those differed too, and only `origin` and `sequence` did. The other two followed the start of a purge, which writes merging updates.
- After `compact --wait`, no file had the words, the term hashes or the metadata hashes of a deleted, replaced or erased memory. Before it, the index had some of them.
- The tests of the vector crate pass for aarch64 under QEMU, compiled with Rust 1.94.

## Bugs

- [Keywords missed some emoji, and confused others](bugs/emoji-and-punctuation-terms.md).
- [A keyword search of long texts took 15 times the memory budget](bugs/keyword-search-exceeded-memory-budget.md).

A wrong guess was that a cold view would keep a header-only winner whose delete is in a skipped block, and so refuse reads. The lookup covers such winners.

## Tests that had become weaker

| Change | Verdict |
|---|---|
| The filter tests allowed any undecided row with over 512 B of metadata. | Stricter again. Columns of the complete metadata must decide every row, and so must summaries of up to 2 KiB without a long string. |
| Equality on a date was generated only with dates. | Right, because other operands are now refused. A new test generates them and expects the refusal. |
| Audits ignored the embedding hash. | Needed in a server, whose key changes at each start. With the fixed key of tests they compare it again, and the model test finds a planted wrong hash in a merged record. |

## Slow cases that remain

With 1,500 Chinese texts of 60 KB that do not fit in the cache, on a busy machine, a short query took 2 s, and 20 s during a rebuild, which tokenizes them for each search.
A query of 4 KiB took 19 s. It has 2,600 terms, which fill the query's filter of 1,024 bits. Three such queries beside it got 429 after waiting for memory.
