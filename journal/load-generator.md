# The load generator

It has to send 170,000 operations a second from about 8 cores (47 µs each) to 4 million memories, and verify every answer.
Only the chosen options were built. The figures for rejected ones are computed, not measured.

## Verifying under concurrent writes

| Option | Problem |
|---|---|
| Check each answer when it arrives | A brute-force scan costs more than the search, and would be in the latency. |
| Search only assistants with no write in flight | It excludes the hot assistants, where races are. |
| Model the conflict order | It repeats the code under test, and does not apply to other stores. |
| **Record, then verify; one writing session per memory** | Concurrent writes to one memory are left to the simulator and the fault tests. |

Each memory has a known sequence of versions, while its assistant is still written on several replicas at once. For one search, a write is

- *required* if its session had the receipt before the search began, if the answer's watermark includes it, or if the cluster had converged since;
- *forbidden* if it was refused, or began after the search ended;
- *optional* otherwise.

An answer is correct if it is the exact top k for some allowed version of each memory. A receipt above the watermark does not make
a write forbidden, because an earlier attempt of a hedged write can be below it. Instead each result's own position is compared with the watermark.
A memory whose write ended as unknown is not written again. A non-retryable error, such as 412 for a memory that the session created, counts as wrong.

Contents are functions of the seed, so the verifier regenerates one assistant at a time instead of holding 6 GB of vectors. A result is kept as a score
and two hashes (24 bytes). The verifier has its own cosine and filters, and requires scores within 1e-12.

## Keeping runs comparable with a new seed each time

Sizes are evenly spaced quantiles of the Lomax distribution. Its variance is infinite, so samples would change the largest assistant severalfold
between runs. Popularity is independent of size: in proportion to size, one assistant of a million among 5 million memories would get a fifth of all searches,
at 13 ms each. A top rank can still land on a large assistant for 5 s, so search latency is also reported by size class.

Searches and writes arrive independently, not as turns, because a write that waits for its search would close the loop.

## Timing

tokio's timer has a resolution of 1 ms, more than a search takes, and spinning would take cores from replicas on the same machine. Each thread
therefore has a timerfd, a Poisson stream and its own sockets. The start delay is reported, so an overloaded generator is visible: with a load average
near 9 on 2 cores, a development build had a median of 0.11 ms and a p99 of 5.4 ms at 1,000 operations a second.

A failed operation counts as 10 s. Leaving it out would let a store improve its p99 by refusing.

## Vectors

The synthetic cosines, 0.2 between topics and 0.56 within one, were a guess. Pairs among 1,000 all-MiniLM-L6-v2 embeddings of the generated sentences
have a median cosine of 0.23 and a p99 of 0.61, so the guess stayed. Those sentences come from templates with 12 topics; real memories are more varied.

## Making it cheaper

On virtual machines the generators needed more CPU than the replicas. A profile had no hot spot: three quarters were user time, led by the allocator and by JSON and date parsing, because every result became a `Memory` with several strings.
So an answer that nobody verifies is now only scanned for its token.

| CPU per operation, µs, with one answer in 100 verified | Before | After |
|---|---:|---:|
| A 1-core machine at 1,000 a second, with TLS: the median of nine alternating runs, and the range | 224 (205 to 260) | 204 (182 to 235) |
| An overloaded 32-core machine at 5,000 a second, without TLS: three simultaneous runs | 94, 99, 110 | 78, 78, 97 |

The guess was that parsing was most of the cost, and it was a tenth to a fifth. What remains is the real client: 39% is HTTP/2 with its system calls, which are already one write and one read for each operation.
Going further means sending arrivals in bursts, or replacing the client, and either would change what the replicas are measured on. The cost falls with the rate of a thread, to 138 µs at 1,800 to 3,500 a second,
without the machine's virtual networking. Instruction counts were not available, because both builds crash under callgrind; the cause was not investigated.

## Bounded memory

A generator kept every write of every assistant, so its memory grew with the length of the run. It now keeps a history for a sample of assistants, and ends a history after a limit of writes.
An assistant with 1% of ten times the peak is therefore verified only for its first 80 s. A generator with 4.2 million memories took 383 MiB at most, its verification included.

Generators used to start once every replica's watermark summed to the number of memories. With shards no replica has that sum, so each now stores its own finishing time as a memory, and all derive one start from those.
