# The Python client's CPU time

A search with a 384-number embedding and 10 results took about 1 ms of the client's CPU, four times the server's. The target was 400 µs.

All runs used CPython 3.11 and two real replicas, on a 32-core machine at a load average of 150 to 300. CPU times of the same code differed threefold
there, so the decisions rest on instructions. Callgrind counted those in user space, with one URL and without TLS.

## The profile

Under `cProfile`, with the attempt on the caller's thread, a blocking search divided as follows.

| Part | Share |
|---|---|
| httpcore2 and h11: header validation, two state machines, trace hooks, and separate writes for head and body | 67% |
| Routing, health, token, clock and decoding | 19% |
| Encoding the request | 6% |
| The transport's own code | 8% |

So the HTTP library was the cost. These are the medians of 7 alternating blocks of 30 requests with a ready body, whose response is not decoded.

| Library | µs | Note |
|---|---|---|
| httpcore2, with its pool | 323 | |
| urllib3 | 318 | |
| `http.client` | 124 | Blocking only. |
| httptools on httpcore2's sockets | 47 | Chosen. |
| httpcore2 with anyio | 528 | |
| aiohttp | 194 | Asynchronous only, so errors and reuse would have two sets of rules. |
| httptools on an asyncio protocol | 82 | Chosen. |

httptools wraps llhttp, which does the parsing. The client's own part is the request's head, and the rules for timeouts and reuse, which `test_connections.py`
checks for both transports. httpcore2 still supplies the blocking sockets and the system's certificate store. aiohappyeyeballs replaces anyio's connection racing.

An idle asynchronous connection pauses its TCP transport, below the TLS layer, although that costs two system calls for each request. Otherwise a forked
process that runs the inherited event loop could read its parent's response.

## Each change by itself

The figures are thousands of instructions for each call, blocking / asynchronous.

| Version | Search | Add | Search that returns 100 embeddings | Batch of 100 adds |
|---|---|---|---|---|
| Before | 1,408 / 2,060 | 1,465 / 2,125 | 27,683 / 30,056 | 18,863 / 20,944 |
| 1. httptools | 635 / 824 | 628 / 815 | 25,117 / 24,856 | 18,165 / 18,409 |
| 2. As 1, and the token decoded in the response's own pass (shipped) | 613 / 803 | 640 / 827 | 19,177 / 18,991 | 18,035 / 18,178 |
| As 1, and a future instead of an event and a done callback | 636 / 808 | 629 / 798 | 25,163 / 24,990 | 18,195 / 18,314 |
| As 2, and the attempt on the caller's thread | 601 / 800 | 627 / 822 | 18,926 / 19,006 | 18,267 / 18,146 |

The CPU times below, in µs, are from one process that alternated between the versions: three runs without TLS, and one with it. Four such processes and two
test suites ran at once, which gave the worst figures of the day.

| Call | Before | Shipped | Before, TLS | Shipped, TLS |
|---|---|---|---|---|
| Blocking search | 1,272 to 1,625 | 764 to 829 | 1,093 | 707 |
| Blocking add | 1,512 to 1,772 | 1,042 to 1,078 | 1,446 | 1,055 |
| Asynchronous search | 1,886 to 2,311 | 817 to 972 | 1,745 | 669 |
| Asynchronous add | 2,348 to 2,558 | 1,119 to 1,262 | 2,377 | 1,256 |

In the run that compared the libraries, a whole search with change 1 took 260 µs blocking and 326 µs asynchronous. The best figures before were 594 and 599 µs.
So the target is met in the best runs and missed in most. No idle machine was measured.

## Not shipped

- **The attempt on the caller's thread** (`experiments/python-client-cpu/inline-attempt.patch`). A small request on an idle connection is read by the caller until its
  hedge is due, and only then by a thread. It saves few instructions but two thread switches: 5% to 30% of a search's CPU time in the four runs above. It bypasses
  `send_attempt`, through which the tests and the black-box driver observe and lose attempts, so they would not cover the usual path. It needs another hook first, and has no tests.
- **A future instead of an event** (`future-wakeup.patch`). I expected more than 2%, and a task that is cancelled before its start would stay in the set.
- **msgspec for request bodies.** It encodes a body with an embedding in 1 µs instead of 9, but writes NaN as `null`.

## What stands in the way

- The rest of the profile is flat. Of 260 µs, the request takes 47, the thread handover 67, and about 146 are spread over dozens of small functions.
- A response with 100 embeddings has 466 KB of decimal numbers, which msgspec decodes in 2.6 ms. Only a binary form in the API would remove that.
- A batch spends about 20 µs for each add on packing a list of floats, base64 and the JSON encoder.
