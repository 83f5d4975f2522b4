# A framed protocol beside HTTP

## Problem

Transport took 35% of the request threads and the request layer 25% ([request-cpu.md](request-cpu.md)). A prototype without limits or flow control had saved 13% of all CPU.
The real protocol had to keep every limit of HTTP, and must not become a second copy of the handlers.

## Design

**The protocol carries the same requests.** A frame has a method, a target, headers and a body, so every route works on it, and a forwarder passes a request from any protocol to another shard.
`Headers` is one byte buffer of known headers with a bit set, and is also their wire form. HTTP converts to it once. `Exchange` identifies the caller, takes the stream's permit and runs the handler, for all protocols.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where does a request run? | Its first poll runs in the connection's task. If it must wait, or the batch has run for 0.5 ms, it gets a task as an HTTP/2 stream does. | A set of futures inside the connection would save a write its task, but the admission measures the delay of tasks, and one connection could not use several loops. |
| Who writes a response? | The request appends to its connection's queue, and waits with its permits while that is full. Further chunks of a long body wait for a shorter queue than first frames. | A scheduler in the connection needs a state machine for each stream. |
| Long request bodies | Above 32 KiB, the client waits until the replica has reserved the memory and asks for the body. That costs one round trip. | With a window, unread data blocks the connection. HTTP/2 must therefore refuse a body that this protocol lets wait. |
| Long responses | Each stream has a window of 2 MiB. | TCP's backpressure would suffice for the Rust client, but one slow reader of an export would stop a forwarder's connection. |
| Was a write sent? | Ids increase. The client knows the last id that it passed to the socket, and `Close` names the last one that the replica executes. | |
| Encoding | postcard, from two enums | A hand-written one could save at most the 0.6% that encoding and decoding frames take. |
| Selection without TLS | A preface that HTTP servers refuse at once, and then a second connection for HTTP/2 | The first preface had 18 bytes. A server with only HTTP/2 may wait for 24, so it is now longer. |

Forwarding uses the same client and server code, which removed its HTTP/2 client and the wrapper that batched h2's writes.

## Results

A quiet virtual machine with 32 cores (AMD EPYC), with the data in RAM and without TLS. The builds had no LTO, and alternated three times. `experiments/framed-protocol/measure.py` runs the generator:

```sh
recallstore-bench run --threads 4 --rate 20000 --memories 100000 --seconds 6 --warmup-seconds 2 --verify-one-in 50 --seed 7
```

| Six replicas at 20,000 a second, µs per operation | Replicas | Generator | Search p50 / p99, ms |
|---|---|---|---|
| 7e5f39f2, HTTP/2 with JSON | 282; 242; 265 | 129; 123; 135 | 0.76 / 3.0 |
| 0f8997e9, HTTP/2 with JSON | 339†; 244; 239 | 137†; 130; 129 | 0.73 / 3.0 |
| 0f8997e9, framed, with binary search results | 190; 196; 219 | 104; 107; 115 | 0.55 / 2.6 |
| 7e5f39f2, 1,000 connections for each replica | 267; 282; 299 | 135; 145; 149 | 0.83 / 3.2 |
| 0f8997e9, the same | 479†; 195; 203 | 162†; 107; 111 | 0.53 / 2.5 |

† The host withheld CPUs for 263 s during this run, which therefore did not sustain every rate. The later commit also has other changes of the read and write paths, so only its own two rows isolate the protocol: **about 45 µs**, and 27 with LTO.
The generator parses every binary answer, but only one JSON answer in 50. [poll-pacing.md](poll-pacing.md) has the next step, and the figures with LTO.

### Forwarding

Two shards of two replicas served 40,000 searches a second (`--regions 1 --shards 2 --write-share 0 --threads 6`). With `--routing forwarded`, half of them are forwarded, which gives the last column.

| µs per search | Direct | Half forwarded | One forwarded search, in direct ones |
|---|---|---|---|
| HTTP/2 (7e5f39f2) | 148; 152; 157 | 262; 256; 263 | 2.45 |
| Framed | 107; 107; 107 | 166; 176; 172 | 2.2 |
| Framed, with a connection for each event loop | | 165; 167; 173 | 2.1 |

A forwarded search fell from 372 to 237 µs. **The ratio misses 2,** because the direct search became cheaper too, and the hop needs two more sends, two more receives and two more wake-ups whatever the protocol is.
A connection for each loop is within the noise, and would multiply connections and pings, so it was rejected (`CONNECTION_PER_LOOP` in `experiments/framed-protocol/switches.patch`).

## The request layer, each change by itself

These are shares of the request threads' samples (`perf record -e cpu-clock --call-graph fp`, about 20,000 samples), with three replicas at 10,000 a second on a busy machine. One point is about 1.6 µs per operation.
The second column is scaled so that the replica's own work keeps its share.

| Phase, % | Framed | With the changes below |
|---|---:|---:|
| The replica: finding, scoring and planning | 45.8 | 45.8 |
| `send`, `recv` and `epoll_wait` | 15.4 | 12.3, by larger batches on a busier machine |
| Handler: route, key, admission, metrics | 8.0 | 9.1 |
| tokio, and the tasks of writes | 6.9 | 6.9 |
| Tokens | 7.0 | 5.6 |
| Rendering | 6.8 | 4.7 |
| Frames and streams | 5.1 | 5.0 |
| Parsing JSON and filters | 4.9 | 5.0 |

| Change | Gain in points | Kept? |
|---|---|---|
| Binary search results | 2.1. A fifth of what remains is the BLAKE3 hash of each `vector_id`. | Yes. It also spares a client the parsing of JSON. |
| Tokens with one part: no allocation for encoding, merging by a copy, no second pass | 1.4 | Yes, for HTTP too |
| Decoding base64 into the vector itself | Not measurable | Yes, since it adds no code |
| `Box::write` for the request's future of 7 KB, to avoid its copy | None; the copy stayed | No |
| Binary requests | At most 1.0, which is all that scanning and decoding the base64 takes | Not built |
| The key resolved once for each connection | At most 0.2 | Not built |
| The route resolved once, or by number | At most 0.8 | Not built |
| Reused buffers | At most 2.0, which is all of the allocator outside the replica | Not built |
| A decoded token kept with the connection | Sessions share a connection, so it would be a cache of all sessions, whose lookup misses the CPU's caches | Not built |

**Wrong guess: binary requests on a connection with state save 20 to 24 µs.** The JSON of a request is mostly one base64 string, which SIMD code handles in 1.6 µs. No function of the request layer has more than 0.6% of the samples.
They are slow because each request runs them with cold caches, and only [batching](poll-pacing.md) changes that.

## What failed

- **An evicted connection sent no `Close`** if it had been idle for longer than its grace period, because the deadline passed before the connection's task ran. A write that raced with the eviction had an unknown outcome. Only a loaded test run showed it.
- **A stalled connection took 225 KiB,** although its slot counts 128. The test had 500 connections without a key, which sent long heads and read nothing. The read buffer had grown whenever a read filled it. With growth only for a long frame, and a shorter queue, it takes 148 KiB with its streams.
- **A ping waited behind a long body** in the buffer of a proxy on a slow link, so a forwarder took the member for silent, and the write got 504. HTTP/2 had the same fault. Now any frame answers a ping, and a member acknowledges each chunk of a body with a pong.
