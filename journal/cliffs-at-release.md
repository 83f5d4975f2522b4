# The cliffs, measured on the release's code

The [nine cliffs](starting-point-cliffs.md) of 0.4.0 were each fixed and measured alone. This entry repeats them on commit 82ed49d0, and times each feature through each interface. **All nine are gone.** Six other gaps of about ten times or more stay, and are in the [known issues](../docs/known-issues.md#slow-requests).

Both releases were built without LTO, and ran two replicas with their data in RAM unless a disk is named. Figures are one replica's CPU time in ms, unless they have another unit. Answers were checked only for their status.
The machine has 32 cores, no instruction counter, and had a load average of 60 to 210. The same small request varied threefold between runs, so a single ratio below 3 means little.

## The nine cliffs

Each script ran once on each release with its own sizes, and once with others. A cell has the cost without the trigger, and then with it.

| Cliff | Size | 0.4.0 | Now |
|---|---|---|---|
| 1. Filter on large metadata | 30,000 of 540 B | 0.45, 53 | 0.38, 0.35 |
| | 47,000 of 3 KB | 0.54, 106 | 0.69, 0.65 |
| 2. Prefix search beside unflushed assistants | 150,000 | 0.54, 2.2 | 0.47, 0.36 |
| | 83,000 | 0.66, 1.5 | 0.38, 0.35 |
| 3. Narrow searches during 20 wide ones (a count) | 40,000, 4 threads | 44 | 20,634 |
| | 17,000, 2 threads | 40 | 3,779 |
| 4. Prefix search during a rebuild | 100,000 | 0.27, 73 | 0.52, 0.26 |
| | 300,000 | 0.35, refused | 0.48, 0.53 |
| | 170,000 | 0.26, refused | 0.27, 0.21 |
| 5. One more erase | 500 and 5,000 cycles | 45, 2,329 | 16, 61 |
| | 230 and 2,300 | 24, 361 | 24, 38 |
| 6. Local and cluster audit | 30,000 assistants | 860, 25,000 | 1,190, 1,690 |
| | 53,000 | 530, 26,270 | 710, 1,150 |
| 7. Range with a date | 200,000, a day | 0.49, 30 | 0.96, 1.03 |
| | 73,000, a month | 0.28, 14 | 0.61, 0.64 |
| 8. Cold search after deletes and a purge | 200,000 | 1.0, 106 | 1.2, 1.4 |
| | 67,000 | 0.63, 17 | 1.5, 1.2 |
| 9. Equal embeddings | 30,000 of one text | 1.8, 39 | 1.2, 2.7 |
| | 71,000 of three | 4.8, 36 | 4.9, 7.1 |

## The ten smaller ones

The large assistant has 430,000 memories of 256 dimensions. Two figures are two runs.

| Case | 0.4.0 | Now | Gone? |
|---|---|---|---|
| Selective vector search of an assistant that outgrows the cache | 113, 167 | 1.6, 4.4 | Yes, but not with keywords |
| Two named assistants beside a writer | | | Not timed. Its counted test passes. |
| The newest 100 | 38, 50 | 1.8, 1.4 | Only for early pages |
| Selective `$text` filter | 501, 2,740 | 532, 2,819 | No, as documented |
| Delete by filter without a match | 25, 29 | 3.7, 2.4 | Yes |
| Patches of one id by 256 clients, on disk, each second | 263, 310 | 204, 261 | No |
| The CLI's own CPU to import 10,250 and 5,750 assistants of one line | 4,189, 2,204 | 643, 361 | Yes |
| mem0 `erase_user` | | | Timed only up to 13,000 memories, far below its cliff |
| `list_namespaces(limit=10)` of 1,300, in the client | 17 | 9 | No, it still fetches all names |
| Idle share of a core, with 6 and 24 replicas | 3.2%, 5.8% | 1.6%, 3.1% | Halved |

## Features and interfaces

About 550 combinations of a feature, an interface and a size ran in two rounds with different seeds, with 70 to 61,000 memories. Texts came from a Zipfian vocabulary of 30,000 random words, and vectors were independent.
The second round and the later runs had the changes below. In one round or the other, 35 HTTP requests looked two to nine times as dear as in 0.4.0, and the test's own CPU time mostly moved with them. When each request went to both releases in turn, 70 kinds of HTTP request had ratios from 0.54 to 1.66, with a median of about 1.1.

| Interface | The client's own CPU |
|---|---|
| Rust | 0.05 to 0.07 ms for a search, and 1.7 µs for each listed memory |
| MCP | 0.5 to 0.9 ms for a search |
| CLI | 7 to 11 ms for a command, and 15 to 17 µs for each imported line |
| TypeScript | 2.6 to 3.8 ms for a search, over its first few hundred calls, and 10 to 12 µs for each listed memory |
| Python, blocking | **236, 472 and 156 µs** for a search, against 635, 585 and 526 in 0.4.0 |
| Python, asynchronous | **311, 383 and 200 µs**, against 954, 826 and 718 |

The Python figures are medians of 15 blocks of 200 searches with 384 dimensions, in three runs. The goal of 400 µs is met in five of the six, and every run's best block was under 280 µs.
The Rust and TypeScript clients ran only on the new release. LangGraph gained most: with 13,000 items, a put takes the replica 2 ms instead of 66, and a filtered search 0.8 ms instead of 145.
Five shards cost 1.1 to 2.3 times as much as one, summed over all replicas, for an import, export, backup or read of all assistants. A search of one forwarded assistant cost 1.6 and 3.7 times, and one of 100 named assistants 3 and 9 times (7 and 11 ms), which was not investigated.
The five seconds after 21,500 memories expired took 145 ms against 86 when idle, but their deletion was not verified. A hundred adds to the large assistant cost no more with an expiry than without.

## What was changed

Both changes are in 5dc3af4b, and each has a test of counted work that fails without it.

| Change | Case | Before | After |
|---|---|---|---|
| The list of assistants stops at the first part with a live memory. | An assistant of 170,000, after 100 others | 27 to 45 | 2.4 to 2.7 |
| A newest-first list skips the chunks that wholly precede its cursor. | A page after 120,000 of 170,000 ascending ids | 3.1 to 3.9 | 0.8 to 1.6 |

Two more were built and dropped.

- **The list of assistants loads no large assistant into the cache.** The first list of 430,000 memories, some of them unflushed, fell from 177 to 71 ms. But each later one would pay that again instead of 0.5 ms, and the console repeats its list every 2 s.
- **A faster token cache.** A third of the time of tokenizing is the cache miss on its slot, so I expected prefetching to halve it. These are ns for each word, in two runs of a microbenchmark. It gains at most 28% on long texts, and loses 40% on the main job's.

| Token cache | 300 Zipfian words | This journal's English | 14 words out of 48 |
|---|---|---|---|
| As shipped | 66, 116 | 115, 94 | 36, 36 |
| Prefetching 32 slots | 64, 100 | 100, 94 | 44, 44 |
| Two slots in each set | 65, 108 | 115, 96 | 49, 48 |
| Both | 55, 84 | 97, 89 | 52, 51 |

## What stays

| Gap | Measured | Cause |
|---|---|---|
| Cold hybrid search of unflushed long texts | 400 to 590 against 15 to 27 for a vector search, with 11,000 texts of 300 words. It was 34 times in one run. | Over 70% of the profile is the tokenizer, which [runs at the flush or at the first search](keyword-search.md#before-the-commit-or-at-the-flush). |
| The same after the flush | 45 to 54 against 8. Warm, it is 2.4 to 4.6 times. The goal was 2. | A cold search reads all terms. A third of a warm one collects the matches, all of which the statistics need. |
| Selective hybrid search of an assistant that outgrows the cache | 192 and 239 against 4.4 and 1.6 | A view without codes has no terms, so each search reads the runs. |
| Selective hybrid search of 430,000 cached memories, with an add | 5.9 and 11.6 against 3.1 and 4.4 | Collecting the matches is 41% of the profile. |
| Keyword search of 3,700 unflushed assistants by prefix | 88 to 101 against 29 to 32 | A wide scan caches nothing, so it tokenizes again each time, which is about half of the profile. |
| A late newest-first page of generated ids | 28 and 48 against 0.8 and 1.7 by id, as in 0.4.0 | Generated ids are hashes, so nearly every chunk has memories on both sides of the cursor. The heap and its comparisons are over half of the profile. |
| Concurrent patches of one id | 200 to 260 a second against 6,100 to 7,000 puts. Of 1,536 patches, 94 to 335 were refused, and 33 to 109 in 0.4.0. | Each [waits for the previous one's commit](plan-latches.md), for at most 1 s. This is from the design, and was not profiled. |
| A cold list of 10 memories, or of the assistants | 120 to 216 with 430,000 memories, as in 0.4.0 | It loads the whole view. The profile is that of a cold search without the scan. |
| A cold search after an erase of 53,000 | 13 to 25, and 2 after a purge | It copies and sorts the [unflushed records](tombstone-blocks.md#what-remains) that the erase has made dead. |
| A cold search after deleting 80% of 430,000 | 425 and 580, against 298 and 147 before the deletes | It reads the dead records and their deletes until their runs merge. This was not profiled. |
| A local audit | **2.2 to 3.3 times 0.4.0** with unflushed memories, and 1.4 to 1.8 times without | It now checks the terms. Tokenizing is about 30% of the profile. |
| A mem0 insert of 8 memories | **1.6 to 4.1 times 0.4.0** in the replica. `erase_user` and `reset` take 0.8 to 3.7 times. | The [locators are in 64 assistants](mem0-locators.md#cost). An insert of 6,000 made 15,000 requests, mostly two lookups for each id. |
| LangChain's `get_by_ids` and LangGraph's batch of gets | 0.25 ms of the client's CPU for each id, against 0.008 in a list | They send one request for each id. A filter on `$id` would need one, but would load a cold assistant whole. |
