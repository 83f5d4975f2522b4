# Traffic that release 0.4.0 handles badly

These are single runs of af7783c with two replicas on loopback, 384 dimensions and ten cores of a busy host. CPU is one replica's time for each request. The data was on tmpfs unless a disk is named, and answers were not verified.

## Metadata over 512 B makes a filtered search read every entry

The index dropped all of such a memory's metadata. Each cell compares 420 B with 540 B, for a filter with three matches.

| Memories | Warm CPU, ms | Cold on disk, ms | Device reads |
|---|---|---|---|
| 3,000 | 0.3 / 5.1 | 10 / 107 | 5 / 1,494 |
| 30,000 | 0.3 / 49 | 63 / 758 | 31 / 13,770 |
| 300,000 | 0.6 / **641** | | |

## A prefix search visits all unflushed writes

The prefix selects one assistant. With a full memtable, 32 clients completed 69,282 searches a second by name, and 1,413 by prefix.

| Unflushed writes of other assistants | 0 | 50,000 | 500,000 |
|---|---|---|---|
| CPU by name, ms | 0.09 | 0.10 | 0.10 |
| CPU by prefix, ms | 0.16 | 0.39 | **3.8** |

Every prefix search also counted as a wide scan, so one real wide scan raised the median of the same key's narrow ones from 0.7 to 1,228 ms.
During an index rebuild, each read the unindexed log for names: it took 47 ms instead of 0.4 with 134 MB, and was refused with 1.8 GB.

## An erase is quadratic

An assistant repeats ten adds and one erase. The conflict worker visited all its rows for each erase, and all erases for each row.

| Past cycles | 100 | 1,000 | 10,000 |
|---|---|---|---|
| CPU of one more erase, **on every replica** | 1.3 ms | 79 ms | **10 s** |
| `GET /v1/conflicts` for another assistant, meanwhile | 9 ms | 109 ms | 10 s |

## The cluster audit scans the memtable for each assistant

| Assistants | Local audit, CPU | Cluster audit, CPU |
|---|---|---|
| 10,000, unflushed | 0.07 s | 0.5 s |
| 100,000, unflushed | 0.7 s | **25 s for the first 8%** |
| 300,000, flushed | 3 s | 14 s |
| 3 million, flushed | 32 s | 40 s for the first 9% |

## Deleted ids stay in cold searches and merges

A thousand assistants keep 100 live memories each. One assistant with 100 live and 200,000 deleted ids took 38 ms instead of 0.4 when cold.

| Deleted ids, millions | 1 | 3 | 5 | 10 |
|---|---|---|---|---|
| A peer's CPU per operation, µs | 10.5 | 19.4 | 22.3 | 23.4 |
| Of that, merges and compaction | 4.4 | 12.6 | 15.3 | 16.5 |
| Disk after a purge, MiB | 478 | | | 3,066 |
| Cold search after a purge: ms / KB read | 1.3 / 184 | | | 8.7 / 1,360 |

## Dates and equal embeddings

A range filter with the operand `2030-01-01` took 31 ms at 300,000 memories, and 0.6 ms with a full timestamp, because it formatted every date as text.
With 3,000 and 30,000 copies of one vector, a search took 6.3 and 19 ms instead of 0.16 and 0.9, because it read every tie.

## Smaller cases

| Case | Measured | Cause, and least cost |
|---|---|---|
| An assistant outgrows 3/4 of the cache (documented) | A selective search takes 0.6 ms at 350,000 memories and **199 ms** at 500,000, with the cache empty. | `may_admit_view` is all or nothing. Cache the part that fits. |
| A search of two named assistants; the second has 2 million memories and 1,000 writes a second | 439 searches a second and up to 1,159 ms. It alone gives 1,831 and 33 ms. | Probably `visit_views`, which reads a later assistant again from its runs after `StaleSnapshot`. Retry instead. |
| List the newest 10, as MCP and mem0 do | 19 ms at 200,000 memories and 204 ms at 2 million; 0.2 ms by id. | `scan_by_date` puts all memories in a heap. Keep each chunk's latest date. |
| A selective `$text` filter (documented) | 25 ms at 30,000 and 331 ms at 300,000. | It reads every entry. |
| Delete by filter without a match | 7 ms at 200,000 and 64 ms at 2 million. | `ViewSummary::add_part` visits every memory. Maintain it with the view. |
| 256 clients patch one id (disk) | 629 a second, median 401 ms; puts reach 16,735. Other writers are unharmed. | `resolve_conflicts` commits one patch per group. Chain them in one. |
| CLI import, one line per assistant (disk) | 3,100 to 5,300 lines a second, against 60,000 to 83,000 grouped. | One request per line. The CLI takes 300 µs for each, 21% of it in the token's `WriteRanges::insert_range`. |
| mem0 `erase_user` | 10 ms with 200,000 memories in the collection, and 0.9 s with 2 million. | All locators are one assistant, which outgrew a budget of 305 MiB. |
| LangGraph `list_namespaces(limit=10)` | 0.2 s at 20,000 and 2.7 s at 200,000. | It fetches all names (documented). |
| 6 / 12 / 24 / 48 replicas | Each idles at 2 / 4 / 8 / 15% of a core. 64 start and serve, but fill 10 cores. Anonymous RAM is under 30 MiB, and tokens are flat. | `handle_tick` and `count_missing_entries` with their map lookups. |
