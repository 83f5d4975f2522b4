# Turning `Replica` and `Api` into facades, and breaking the import cycles

## Problem

The files were small, but two types were not. Any function of the repair could reach any field of `Replica`, and any part of a request could reach all 23 fields of `Api`. So no file could state an invariant, and most files imported the type that imported them.

| At c88518b9 | Before | After |
|---|---:|---:|
| Files with an `impl` of `Replica`, with those of traits | 23 | 4 |
| Files with an `impl` of `Api` | 15 | 2 |
| Files in the largest import cycle of `replica` | 99 | 3 |
| The same in `server`, `client`, `storage` and `index` | 44, 19, 19, 18 | at most 3 |
| The same in `model`, `cli`, `vector` and `api` | 8, 7, 7, 4 | at most 3 |
| The same in the simulator and the load generator | 56, 16 | at most 3 |

A cycle is a strongly connected component of the files. [Dividing the replicator](replicator-components.md) covers `crates/replication`.

## `Replica`

| Option | Verdict |
|---|---|
| Join the files, or pass `&Replica` to free functions | It changes the count and nothing else. |
| A context trait for each part, which `Replica` implements | Reads, writes, compaction and checkpoints have one. The repair would need about 30 methods, and its parts call each other, so the trait would be `Replica` under another name. |
| **Parts that hold their collaborators** | Chosen. A type's fields now list all that it can affect. The price is a constructor for each. |

Four small types made it possible, because nearly every part needed only these from `Replica`: `Clocks`, `ReadinessGate`, `FaultReporter` and `SpanIntake`.
The types behind `replica.members()`, `keys()`, `losses()`, `auditor()` and `log_pinner()` borrow their collaborators, as `ReadPath` does, because their state is in the snapshot or under the central lock.

The protocol must know at the start whether salvage files exist, and the repair needs the protocol. So `StoredRepairState` reads the repair's files first, in the earlier order, and the parts are built last.

The simulator's fingerprint of seeds 0 to 199 was 9b0f0764923535b8 before and after.

## `Api`

Each group of routes has a handler, and `Api` builds them and dispatches. The execution of a request gets `RequestRuntime`, which has the pools and the replica, but no handler.

### The route table

Each route was written in a `match` and again in the list for OpenAPI, and two tests scraped the router's source to keep them equal. Now one table feeds `matchit` and the document.

| Nanoseconds of CPU to match a path, three runs on a loaded machine | `match` on the segments | `matchit` |
|---|---:|---:|
| A search | 87 to 93 | 66 to 78 |
| A get | 116 to 120 | 93 to 117 |

Both columns come from a small program with the real templates, without the decoding that both need. A request takes over 20,000 ns in all.

The old and the new server returned equal documents. They also got 6,216 combinations of a method and a valid or broken path, and that **found a mistake**: I had assumed that `matchit` matches an empty parameter before a slash.
It matches none, so an empty assistant got 404 instead of 400, and a client takes 404 for an absent memory. The router now inserts each template also with its parameters empty.
The remaining differences are requests with two faults, which now report the other one first: a wrong route with invalid percent-encoding, or a wrong method for an unknown file of the console.

### Other hand-written code

`x509-parser` replaced the walk through a certificate's DER.

The request counters stay hand-written. The histogram of `prometheus-client` takes a lock that all event loops would share, and it does not expose its buckets, which the cluster overview sends.

| Nanoseconds of CPU to count one request in a tight loop, three runs | 1 thread | 4 threads | 8 threads |
|---|---:|---:|---:|
| Arrays for each thread | 7 to 8 | 6 to 12 | 6 to 9 |
| `prometheus-client` | 22 to 24 | 21 to 130 | 26 to 190 |

The machine was loaded, so the threads of the fastest run probably did not overlap. A server counts less often than this loop, so the figures are an upper bound of the contention.

## Import cycles

Most cycles had one cause: a `mod.rs` or a central file defined a small type or constant, and also imported the files that use it. Moving that item to a file of its own broke them. Three needed more:

- An index view points back to its item of the cache. It now does so through the trait `ViewOwner`, at the cost of one indirect call for each batch of entries, which was not measured.
- `Client` created sessions and handles, which hold a `Client`. Those methods moved to the modules of the types that they create.
- The simulated world owns the state of the checkers and the clients, whose functions take the world. Each such module has a `state.rs` now, and 60 seeds of four families kept their fingerprints.

`python -m tools.structure` enforces both limits in the lint stage, in about a second. It reads `use` declarations and inline paths with regular expressions, follows re-exports, and ignores unit tests.
It does not see a call of a method, so it cannot tell that an `impl` block in another file is a dependency. The limit on the facades' `impl` blocks covers the worst case of that.
`cargo-cycles` has had two releases, and documents no limit on the size of a cycle. I did not try it, or `cargo-modules`.

## Tests and duplicates

`tools/regressions` has 13 directories by subject. The Python code that starts clusters moved from four places to `tools/harness`. It still has three entry points, because they test different things:
one shard with a recorded history, several shards with proxies, and the product's own `cluster up`.

A search for six or more repeated lines found 224 pairs in 1,337 files. Of those, 169 are boilerplate of the same shape, and nearly all others are attributes of fields, import lists, signatures, or the setup of two neighbouring tests.
The repeated logic that went was of other shapes: the two lists of routes, three builders of a write to the system assistant, and the Python harnesses' search for the binary, routing through proxies and HTTP session.

Moving code outdated 14 planted bugs. One patch that was refreshed by matching its text applied, but named a variable of its old function, and a dry run does not compile. So each refreshed patch was run, and each was caught.
