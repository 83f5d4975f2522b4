# The CPU of the request threads

## Problem

With six replicas at 20,000 operations a second, the request threads take 188 µs per operation, and took 175 in 0.4.0 ([fixed-cost.md](fixed-cost.md)). The target for all threads is 140.
The suspects were shard routing, token parts, range checks, keyword hooks and coarse codes.

**No single addition explains the difference, and the two changes below return only about 2%.** The profile is flat, so the target needs a redesign.

## Method

Two builds ran at the same time on a shared virtual machine with 32 cores (AMD EPYC, AVX-512) and a load average of 25 to 160, with their data in RAM. It has no hardware counters.
Totals varied by 18% between rounds, so the figures are shares of the request threads' samples. Each sample belongs to the innermost frame that names a phase, and includes the allocator, the copies and the kernel below it.
A share of 5% has a sampling error of about 0.2 points. The generator was that of 0.4.0, which uses HTTP/2 without TLS, and the cluster had one shard.

```sh
recallstore-bench run --binary BINARY --rate 20000 --memories 100000 --seconds 12 --warmup-seconds 3 --threads 12 --verify-one-in 50 --seed 7
perf record -e cpu-clock -F 299 --call-graph dwarf,12288 -p REPLICA_PIDS -- sleep 8
```

The builds had no LTO and 16 codegen units. The new ones had one unit in `crates/vector` but 0.4.0 did not, so its kernels were not inlined, which costs it about 3 points.

## The price of each phase

These are the means of two rounds with about 10,000 samples each, after both changes. The request threads took 202 and 228 µs per operation, and those of 0.4.0 took 194 and 230.
Requests queued for a CPU (search p50 23 to 518 ms), so batches were larger than on an idle machine, where sockets and wake-ups cost more. The µs column scales the shares to 188.

| Phase | 0.4.0, % | Now, % | µs | Largest functions now, inclusive % |
|---|---:|---:|---:|---|
| **Transport** | **34.9** | **35.0** | **66** | |
| h2 and hyper: frames, streams, header maps | 10.9 | 11.4 | 21 | |
| Sockets | 8.4 | 8.8 | 17 | `writev` 6.5 |
| tokio, spawning and `epoll_wait` | 8.3 | 8.8 | 17 | |
| HPACK | 7.5 | 6.1 | 11 | Decoding 4.6, of that Huffman 1.9 |
| **Request layer** | **23.5** | **25.1** | **47** | |
| Handler: route, key, admission, body, metrics | 8.3 | 9.2 | 17 | `Route::parse` 0.5, `add_never_indexed_date` 0.5 |
| Tokens | 6.6 | 6.3 | 12 | `encode_part` 1.3, `decode_payload` 1.1, `merge_token` 0.9 |
| Rendering | 5.2 | 4.9 | 9 | `write_open_memory` 3.1 |
| Parsing JSON and filters | 3.5 | 4.0 | 8 | |
| Shard routing and routing headers | 0 | 0.8 | 2 | |
| **Finding the data** | **22.0** | **23.1** | **43** | |
| Advancing the view | 6.7 | 7.3 | 14 | `add_changes` 3.1, `repack_segments` 1.9, `locate_records` 1.4 |
| Entry cache | 4.7 | 5.0 | 9 | `find_entries` 4.1 |
| Snapshot, readiness and read context | 3.1 | 3.1 | 6 | |
| Building filter columns | 2.5 | 2.8 | 5 | |
| Log reads, also through io_uring | 2.9 | 2.8 | 5 | |
| Finding the view | 2.2 | 2.1 | 4 | |
| **Search:** query 0.7, filter 2.1, scan 3.5, ranking 4.1 | **12.9** | **10.3** | **19** | `compute_bounds` 2.4, `compute_cosine` 1.0 |
| **Writes:** planning 4.5, submitting 1.2 | **5.8** | **5.7** | **11** | `plan_batch` 2.8 |
| Unattributed | 0.9 | 1.0 | 2 | |

Across all phases, the kernel has 15%, jemalloc 5.8% and `memmove` 4.1%. The additions since 0.4.0 that can be seen are routing (0.8 points), advancing views (0.6, and 0.4 more before the first change),
parsing (0.5) and the handler (0.4, apart from the date). Each is near the error. Token parts cost nothing measurable with one shard. Keyword hooks and coarse codes are not among the 330 largest frames.

## Each change by itself

The changes affect different functions, so each is measured by the share of its own, in percent.

**A view is sized only if its advance has tombstone blocks.** Nearly every read advances its view, and a new comparison first summed the bytes of all its chunks.
In seven pairs of runs, `AssistantIndex::byte_count` fell from between 0.3 and 0.6 to 0.1. The saving should grow with the assistant; that was not measured.

**Changing response headers stay out of the HPACK table.** h2 compares a value with every indexed value of the same name, and a table of 4 KiB holds about 60. `Recall-Time`, the request id and `Date` are now never indexed.

| HPACK encoding, at 1,500 to 4,000 a second | Before | After |
|---|---|---|
| Time and request id only, connections under 30 s old | 2.3; 2.4; 2.7; 3.3; 3.0 | 1.8; 1.7; 2.1; 2.3; 2.0 |
| The same, after a warm-up of 65 s | 3.3 | 3.4 |
| With `Date`, after 65 s; the second term formats the date | 3.5 | 1.5 + 0.8 |

The first version gained only in short benchmarks. Once the other two headers had stopped evicting them, hyper's `Date` values filled the table, one each second, and the search was as long as before.
The last row is one pair of runs; the recording of a second failed. Measure HTTP/2 on connections that are older than a minute. The three names are now sent as literals, which adds about 40 bytes to a response. The clients' CPU was not compared.

## What a redesign could save

These are estimates from the table. [framed-protocol.md](framed-protocol.md) has what ranks 1, 2, 4 and 5 gained.

| Rank | Design | Affects, µs | Could save, µs |
|---|---|---:|---:|
| 1 | A framed transport: one loop reads, executes and answers a batch of requests, without a task, a header map or HPACK for each | 66 | 40 to 45 |
| 2 | Binary requests on it: the key and the route resolved once per connection, no JSON or base64, and stored fields copied into the response | 34 | 20 to 24 |
| 3 | One object per assistant that writes append to, with its columns and entries, so that a read builds no chunk and clones no entry | 37 | 18 to 22 |
| 4 | The session's decoded token kept with the connection, and signed only when it has changed | 12 | 6 to 8 |
| 5 | Buffers that requests reuse; this overlaps all of the above | 11 | 3 to 5 |

The first four would leave 89 to 104 µs. The other threads take 66, so the target of 140 also needs 15 to 30 µs from those, or fewer wake-ups. Vector arithmetic is under 4% and needs no work.

Smaller steps that were not tried: `find_entries` increments a reference count in a cold cache line for each hit, which borrowing would avoid; jemalloc collects its thread caches every 10 ms, and collecting and refilling them takes 3%; and the date could be formatted once a second.

## What failed

- Callgrind 3.19 cannot run the server, so there are no instruction counts. rustix looks for the vDSO at the kernel's address, which is not mapped there.
- Of the runs in which the machine could not sustain the rate, some ended with "wrong answers", in 0.4.0 too. Those that were read were all refusals of an `Idempotency-Key` that had aged by over 500 ms in a queue. The runs in the phase table and those with a long warm-up had none.
