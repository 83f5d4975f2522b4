# The row engine

## Problem

The row table maps (assistant, id, version) to a log location, and holds one idempotency record per request. Every replica inserts
25,000 operations a second at peak and 750,000 in catch-up, so a microsecond per operation is 0.75 cores during a catch-up.
The log is the write-ahead log, so the table needs none. The first design called for a general embedded engine.

## Decision

Use our own table of fixed-size sorted rows (`crates/storage/src/rows`): an in-memory tail, immutable runs and tiered merges.

- It inserts with 4.6 times less CPU than the best general engine, and has the cheapest lookups.
- The simulator must run the shipped storage code on a fake disk. Only redb and our table allow that, and redb is too slow.
- A run and its checkpoint are one file, which becomes durable in one rename.

It loses on bytes written: RocksDB with leveled compaction writes 28% less.

## Measurement

`experiments/row-engine` inserts 4 million operations, each as two 72-byte rows, in batches of 2,000. The 30,000 assistants are Zipfian,
and 30% of the operations overwrite a memory. It waits for compaction, then times 200,000 lookups of each kind and checks every answer.
CPU time covers all threads, user and system. All engines receive the same hashed keys, and hashing them is not timed.

    cd experiments/row-engine
    cargo run --release --features fjall,redb,rocksdb -- runs 4000000

The other engine names are `rocksdb-leveled`, `rocksdb-universal`, `fjall` and `redb`.
Times are CPU µs: the median of three runs and their range, on a 32-core AMD EPYC machine with ext4.

| Engine | Insert, per operation | Bytes written per operation | Latest version | Absent memory | Absent request |
|---|---|---|---|---|---|
| Our runs | **1.21** (1.15-1.23) | 492 | **3.0** (3.0-3.7) | **0.47** (0.39-0.61) | **0.46** (0.40-0.47) |
| RocksDB 11.8, leveled | 5.55 (5.33-6.24) | **355** | 11.5 (10.6-11.8) | 3.3 (3.1-3.5) | 0.93 (0.87-1.01) |
| RocksDB 11.8, universal | 5.71 (5.53-7.33) | 405 | 10.7 (9.6-18.6) | 3.0 (2.8-5.4) | 0.85 (0.83-1.54) |
| fjall 3.1 | 6.19 (6.15-8.14) | 568 | 15.7 (15.1-20.1) | 15.7 (14.8-19.7) | 0.70 (0.67-0.84) |
| redb 5.0 | 23.4 (21.3-24.9) | 3,172 | 5.3 (5.2-6.1) | 5.6 (5.5-6.1) | 5.4 (5.1-5.5) |

A clean release build with only our table took 107 CPU-seconds. Enabling the features in turn, each time with a relink, took 168 more
for fjall, 160 for redb and 3,028 for RocksDB, which also needs libclang. Each is one measurement. RocksDB would thus add about
25 minutes to a clean build on 2 cores.

## Settings

| Engine | Settings |
|---|---|
| Our runs | A synced flush every 140,000 operations (256 MiB of real log), and the product's merge policy. |
| All general engines | A 256 MiB cache, no compression, sorted batches. Versions are inverted, so the winner needs a forward seek only. An idempotency record is a point lookup. |
| RocksDB | No write-ahead log, 64 MiB memtables, 12-bit prefix Bloom filters. |
| fjall | Journal syncs left to the engine's flushes, 64 MiB memtables, pinned filters and indexes. Its journal cannot be turned off. |
| redb | Non-durable commits, and a durable one every 140,000 operations. |

A latest-version lookup in fjall is a prefix scan, and costs as much for an absent key as for a present one.
redb copies a B-tree page for each scattered key, which is the likely cause of its 22-fold write amplification.

## Limits and next steps

- Our table writes each row 3.4 times at this size, and the factor grows with the logarithm of the size. At 492 B, a catch-up of
  45 million operations writes 22 GB of rows (extrapolated), or 13 s of a 1.7 GB/s disk that the log and the codes already fill.
  The experiment merges as soon as four runs qualify. Deferring merges during catch-up, or a larger minimum fan-in, would move
  the figure towards the floor of 144 B. Neither has been tried.
- Everything fitted in the page cache, so lookups from disk are unmeasured, as are concurrent readers and the full size of 400 million memories.
- The general engines got one reasoned configuration each (two for RocksDB), not a parameter search.
