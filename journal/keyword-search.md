# Keyword and hybrid search

## The problem

A search by vector alone misses names, numbers and rare words, and mem0 turns off its hybrid scoring for a store without keyword search.
The requirements were: exact BM25 over all matches, with the same bits on every replica and with statistics of the assistant's live memories;
no keyword data in a vector search; at most 5% on the main job; and at most twice the cost of a vector search, warm and cold, up to a million memories.

All figures come from one 32-core machine that was shared with other builds, at a load average of 50 to 550, with release builds without LTO.
They are CPU times of the replica, and ratios of builds or modes that ran side by side or alternately. Absolute times are up to three times those of a quiet machine.

## Where the terms live

| Option | Verdict |
|---|---|
| tantivy | Not built. It has its own files and commits, so it would need a second watermark, and its statistics include deleted documents. |
| An inverted index in the runs, with stored statistics | Not built. Every merge would invert again, and the statistics of the live memories differ from those of any run. |
| The text in the runs | Not built. Tokenizing takes about 2 µs for each memory, several times a cold load of its record. |
| Terms derived from the log on first use | Built, in `experiments/keyword-search/terms-on-first-use.patch`. |
| Terms derived at the flush, in front of each chunk | **Shipped.** |

A block is `[terms][chunk]`. The directory has a second length and checksum for the chunk alone, 8 B for each block. So a vector search reads the suffix, a
keyword search reads the whole block in the same number of reads, and merges, the scrub and the purge handle blocks as before. A term is a 48-bit hash. With 32 bits,
one query of five terms in a thousand would get a false match in a vocabulary of a million.

A view has the terms of all its records or of none, and the first keyword search of a cached view loads it again. A sidecar keyed by log position
would avoid that load, but needs a second round of reads and three sources (memtable, run, log) for each slot.

| Cold hybrid search, as a multiple of a cold vector search | 100 memories | 3,000 | 30,000 | Index bytes per memory |
|---|---:|---:|---:|---:|
| At the flush | 1.2 | 1.5 | 1.2 | 597 |
| On first use | 2.7 | 19 | 17 | 454 |

The two loads differed in their sizes and so in their unflushed share, which the bytes omit. The terms account for about 76 B of the difference.
Warm searches run the same code in both. First use needs one log read for each memory, so it misses the limit at every size, and a million was not tried.

First use adds nothing to a write, so it is also the baseline for the main job. Both builds ran side by side with the same seed, on six replicas with
50,000 memories at 5,000 operations a second for 30 s. The shipped build's CPU per correct operation was 0.952, 1.004, 0.998, 1.027, 0.984 and 1.026 times that of first use,
with a median of 1.00. A profile has 0.16% in the tokenizer and 0.3% in all checksums. That generator has only 48 words, which always hit the token cache.
At 17 ns per byte of real English, its texts of about 90 B would add 2.7 µs to each operation on six replicas, or 2% of 140 µs.
In two of the shipped build's six runs, 3 and 2 writes were refused because their keys' times were over 500 ms old, at a load average above 250. No search was wrong.

The experiment has a known flaw that did not affect the measurement: it derives the terms of the slots that are live in the first view to ask,
so a concurrent reader with an older snapshot could miss one. It also derives them again after each repack.

### Before the commit, or at the flush

The first version tokenized in `IndexBatch::new`, where embeddings are quantized. That was a mistake, which only a test of hostile texts showed:

| Text | ns per byte | Bytes of terms per byte |
|---|---:|---:|
| English (this project's manual) | 17 | 0.6 |
| Russian, with 5,000 distinct words | 22 | 0.4 |
| Chinese / Japanese / Thai, random | 27 / 39 / 28 | 3.5 / 3.0 / 1.8 |
| Compact JSON | 46 | 0.8 |
| Korean, random | 90 | 3.2 |
| Random Latin words, each of which is stemmed | 107 | 0.9 |
| U+FDFA, which normalizes to 18 characters | 650 | 6.0 |

A batch may have 32 MiB, and the peer's acknowledgement is due within 2 s. So a valid batch of rare words could never have been acknowledged in time.
Now the memtable holds the text, and `ChunkBuilder` tokenizes it: in the flush, where backpressure covers the cost, or in a keyword search of unflushed records.
Records that are replaced before the flush are never tokenized. What remains is that one tenant's hostile text slows the flush for all, as its other large writes do.

A global direct-mapped cache from token to term hashes avoids most stemming: a miss costs about 700 ns, from the row of random words above.
It memoizes the one tokenizer, so there is no fast path that could disagree with it.

## Statistics and ranking

Nothing maintains statistics. Each search counts the document frequencies from its matches in the live slots, and the total length by subtracting the dead slots
of each chunk. They are integers, so no layout changes them. Terms are summed in the order of their text, and the logarithm is that of `libm`.

The keyword score of every memory is known exactly from the index. Adding the weighted vector bound gives a bound of the hybrid score, so the vector
search's best-first loop ranks it. The bounds are `f64`, because a keyword-only bound is the exact score: ties, which are the rule in BM25, are then decided by id
without a read. Of 6,000 tied memories a top-10 search reads at most 30.

A chunk's term lists are scanned four times, and then inverted by one counting sort. A cold search and a small assistant therefore never pay for postings.

| Change, at 300,000 memories, warm | Vector | Hybrid | Keywords |
|---|---:|---:|---:|
| First version, ms | 9.3 | 17.0 | 6.2 |
| A vectorized hybrid bound, overlapped cache misses, and no attempt on the event loop | 8.7 | 12.1 | 2.5 |

Those three were not measured apart, and the second build also compiled the index as one unit. The first profile had 10% in the per-slot loop of the bound, and 31% of a keyword search in lookups.
The vector search then got coarse codes and a table of tied embeddings. Hybrid search uses both, through `convert_bounds` and `get_score_key`, or it would have fallen behind again.

### Assistants that do not fit in the cache

Such an assistant is read in parts, and no score is known before the last one. The first version read it twice, which is at least 2.3 times the bytes of a vector search.
Now each part is ranked with the statistics so far, and its best records go to a shortlist. `shortlist.rs` proves a bound of all omitted records under the
final statistics. If the k-th result beats it, the answer is exact. Otherwise, as after a strong drift of the statistics or with masses of ties, the second pass runs.

## Cost

`python -m tools.search.measure_cost`, with texts of 20 words from a Zipfian vocabulary of 50,000 and queries of 9 words. The times are medians of three alternating rounds, in µs.

| Memories | Case | Vector | Hybrid | Keywords | Hybrid / vector | In the worst round |
|---|---|---:|---:|---:|---:|---:|
| 100 | cold | 848 | 1,015 | 1,087 | 1.20 | 3.05 |
| | warm | 373 | 465 | 434 | 1.24 | 1.59 |
| | 10% filter | 163 | 185 | 201 | 1.14 | 1.51 |
| 3,000 | cold | 2,306 | 3,465 | 3,008 | 1.50 | 1.56 |
| | warm | 895 | 749 | 589 | 0.84 | 1.22 |
| | 10% filter | 741 | 725 | 432 | 0.98 | 1.78 |
| 30,000 | cold | 22,709 | 26,548 | 25,527 | 1.17 | 1.29 |
| | warm | 2,380 | 1,842 | 881 | 0.77 | 0.81 |
| | 10% filter | 1,307 | 1,593 | 879 | 1.22 | 1.26 |
| 1,000,000 | cold | 743,868 | 849,450 | 842,508 | 1.14 | 2.01 |
| | warm | 20,852 | 19,917 | 6,062 | 0.96 | 1.13 |
| | 10% filter | 11,353 | 16,882 | 7,226 | 1.49 | 1.92 |
| 1,000,000 with a budget of 500 MB, two rounds | cold | 886,125 | 1,049,262 | 1,037,390 | 1.18 | 1.44 |
| | repeated | 514,692 | 640,718 | 677,842 | 1.24 | 1.40 |
| | 10% filter | 563,168 | 703,948 | 667,493 | 1.25 | 1.32 |

Two worst rounds exceed 2. Noise is the likely cause, but the run was not repeated on a quiet machine. An earlier run of the first version had at most 1.81 in any round, up to 300,000 memories.
A warm search still reads those of its candidates that are not cached. That is probably why a hybrid search can be cheaper: keywords spread the scores, so fewer bounds reach the k-th.

**Long texts miss the limit.** With `--words 300`, the index has 1,555 B for each memory. A cold hybrid search then costs 1.2, 5.1 and 5.0 times a vector search at 100, 3,000 and 30,000 memories,
and a warm one with a 10% filter 1.1, 1.7 and 2.9 times. A cold search reads all terms, which are twice as large as the rest, and tokenizes the unflushed texts.
A filter narrows the vector scan, but the statistics need every match. Only postings on disk, of which a search would read a few, can fix the cold case, at the price of inverting in every merge.

## The tokenizer

It uses NFKD, case folding, Unicode word boundaries, the Snowball English stemmer and NLTK's stop words. Three things had to be added:

- Unicode's boundaries keep `user_id`, `example.com` and `l'hotel` whole, so words are split again at punctuation.
- NLTK's list has `will`, `don`, `won` and `d`, which are names or nouns. They stay searchable.
- Scripts without spaces use pairs of graphemes. A dictionary segmenter was not tried: it would add its data to the index format, and it splits unknown names by context.

A test holds a fingerprint of the terms of most of Unicode, so that an update of a library cannot change the output without a new index format.
A word after an escaped `\n` in JSON text is not found, because it joins the `n`. Splitting there would break Windows paths.

## Quality

`tools/search/conversations.txt` has two model-written conversations with 148 turns and 80 model-labelled questions. The cells are the share of the evidence in the top 1, 3 and 10.

| Search | All 80 | 25 with a shared word | 55 without |
|---|---|---|---|
| Built-in embedder | 0.17 0.20 0.34 | 0.54 0.64 0.80 | 0.00 0.00 0.13 |
| all-MiniLM-L6-v2 | 0.55 0.72 0.85 | 0.82 0.96 0.96 | 0.43 0.61 0.80 |
| Keywords | 0.24 0.29 0.32 | 0.78 0.94 0.98 | 0.00 0.00 0.02 |
| Hybrid, weight 0.1 | 0.36 0.56 0.66 | 0.82 0.94 1.00 | 0.15 0.38 0.51 |
| Hybrid, 0.3 | 0.38 0.61 0.82 | 0.86 1.00 1.00 | 0.15 0.43 0.75 |
| Hybrid, 0.5 | 0.42 0.68 0.84 | 0.90 1.00 1.00 | 0.21 0.54 0.77 |
| Hybrid, 0.7 | 0.49 0.71 0.84 | 0.90 0.96 1.00 | 0.30 0.59 0.77 |
| Hybrid, 0.9 | 0.57 0.71 0.85 | 0.90 0.96 0.96 | 0.43 0.59 0.80 |

The guess was that the hybrid would win. **On this set as a whole, the default weight loses to the vector alone.** Two thirds of its questions are paraphrases with no word of their evidence,
and there any incidental match outranks the right turn. On the others the hybrid is best. An earlier offline trial on a public set of long conversations,
with 1,982 questions, had 0.41 for the vector, 0.63 for keywords and 0.66 for this formula in the top 10. That set is 25 times larger, so the default stays 0.3,
and the manual says when to raise it. A weight of 0.5 was at least as good as 0.3 in every cell here, and should be tried on that set.

## Counts and `$id`

A count adds the decided rows of each chunk's filter bitmap, and reads only undecided entries. `$id` needs no column, because a chunk is sorted by id.
Unlike other strings, ids that are timestamps do not compare as instants. Otherwise a delete by `$id` would also remove every other spelling of that instant.

A dry run returns all matches and `has_more: false`, not the 10,000 of one real request. Clients repeat a delete while `has_more` is true, and would never end.
