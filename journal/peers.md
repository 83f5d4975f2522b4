# Comparing with PostgreSQL and Redis

The main figure is a ratio to the best peer, so a badly configured peer would inflate it. This entry records how PostgreSQL 18.6 with
pgvector 0.8.1 and Redis 8.8.0 (conda-forge builds) were set up. `scripts/compare-peers --systems 'redis --scan-limit=0' ...` repeats any row.

## What the peers get

Each has one primary and replicas that hold all data, as many nodes as recallstore has. Sessions are spread over all nodes, a search
returns ids, scores, texts and metadata in one call, and a write is acknowledged after an fsync on two nodes. These choices favor the peers:

- They need not be exact or read their own writes. Misses and stale answers are reported, and still count as operations.
- Only two nodes sync. PostgreSQL's other standbys have `fsync=off`, and Redis's have no log.
- The client merges all writes of 10 ms into one transaction, which independent application servers could not do.
- No checkpoint, snapshot or log rewrite falls into a run, and all data stays in RAM.
- They store rounded vectors only (`halfvec`, `Q8`). PostgreSQL filters on integer columns, not on JSON, and is clustered after loading.
- The Redis client knows each assistant's size, and chooses a scan or the graph by it.

## One search

Server CPU µs, unfiltered / 10% filter. Single runs of 1 s with two nodes on a busy 2-core machine, so a factor of two may be noise.

| Configuration | 100 memories | 3,000 | Lowest recall |
|---|---|---|---|
| PostgreSQL, `halfvec` | 101 / 55 | 1,143 / 176 | 0.999 |
| sorting row addresses first (`--late-fetch`) | 67 / 76 | 2,203 / 260 | 1.000 |
| ranking by sign bits first (`--rescore-factor=4`) | 180 / 43 | 651 / 164 | 0.792 |
| Redis, scan (`VSIM ... TRUTH`) | 22 / 26 | 84 / 276 | 0.989 |
| graph with M 16, build EF 40, search EF 50 | 53 / 59 | 55 / 790 | 0.955 |
| graph with M 8, build EF 16, search EF 20 | 59 / 89 | 114 / 622 | 0.667 |

`TRUTH` exists to measure recall, but it is Redis's fastest search for most assistants. It also allows a minimal graph, which makes a
write cheaper on every replica.

## The main job

Twelve nodes and 200,000 memories on a 32-core machine, single runs of 4 s. Search p99 is for assistants of up to 10,000 / 100,000 memories.

| Configuration | Operations/s | Per core | Search p99, ms | Write p99, ms | Recall |
|---|---|---|---|---|---|
| Redis, default graph (`--scan-limit=0 --build-ef=200 --search-ef=100`) | 5,000 | 2,227 | 4.6 / 13.0 | 19.5 | 0.996 |
| recallstore before tuning (184b1e7) | 5,000 | 1,222 | 2.0 / 8.8 | 6.5 | 1 |
| | 15,000 | 1,896 | 3.5 / 10.0 | 12.4 | 1 |
| | 40,000 | 2,941 | 25.3 / 38.1 | 36.4 | 1 |

The Redis row is a lower bound. With two nodes and 3,000 memories at 400 operations/s, scans over a minimal graph gave 5,358 per core
against the default graph's 3,307 (both with `WAITAOF`, so with few commits). In that trial PostgreSQL gave 1,291, 1,453 with `--late-fetch`,
and 1,248 with `--vector-type=vector --rescore-factor=4` (recall 0.946). The drivers' defaults come from these small trials.

## What failed

- **`WAITAOF 1 1` after each transaction** gave a write p99 of 2 s. The replica appears to acknowledge before its fsync, and then not
  again for a second. The driver instead reads a commit counter from the second node, which syncs before it replies. strace counted 168
  and 174 fdatasync calls on the two nodes in a 2 s run.
- **A `VADD` that overwrites an element** adds nothing to Redis's log, so the update would not be durable. An update is `VREM` and `VADD`
  in one transaction.
- **M 4 with EF 1**, the cheapest graph, crashes Redis in `select_neighbors` under inserts and removals. Two 12-node runs hung with it.
  The same 400,000 operations complete with M 4 and EF 8 (6.1 s of CPU), M 8 and EF 1 (5.9 s), and M 8 and EF 8 (10.1 s).
- **Twelve PostgreSQL nodes** did not start with the default `max_wal_senders` of 10. A trial with two nodes had shown neither this nor the crash.

Not tried: sharding (it changes how many nodes hold each memory), huge pages, builds for the native CPU, Redis's `BIN` quantization, and
partial HNSW indexes for PostgreSQL's largest assistants.
