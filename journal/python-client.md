# The Python client

## One implementation for two kinds of I/O

Generating the blocking code from the asynchronous code would commit a second copy, and a hidden event loop in a thread does not survive a `fork`.
So each operation is a generator that yields "send this attempt" or "sleep", and two short transports run it. The retry rule is then tested
with a virtual clock. At first attempts could not overlap, so there was no hedging; `feedback-loops.md` adds it.

httpx resolves dot segments, so deleting the id `..` would have erased the assistant. Its lower layer, httpcore2, sends a path as it is.

## Tokens

The Rust client decodes tokens to drop those that others include. Here they stay opaque. A response replaces the parts that its request
sent, so the remaining parts come from requests that overlapped, and a semaphore bounds their number. The server's token format changed
while this client was written, and the client did not have to. The semaphore also makes calls queue before their 250 ms window starts.

## Overhead

The goal was 20% over a bare request. I expected it to be free: the logic takes 34 µs in a loop without I/O. Between real requests on a loaded
2-core machine it took about 290 µs, probably because each wait leaves the caches cold.

| CPU time of a search on that machine | µs |
|---|---|
| Raw request through the library's pool | 733 |
| The same, and `json.loads` | 829 |
| The client's request on one connection, without the pool | 637 |
| The client, with the library's pool | 1,053 |

A list of idle connections replaced the pool, so a part of the [result](figures-of-earlier-builds.md#the-python-client) was that saving and not cheap logic.
[The client's CPU time](python-client-cpu.md) later replaced the library's HTTP layer too.

## The black-box check

The driver replaces each recorded response by what the call returned, and delays or loses about one first attempt in six.

The first run had no violation but failed the progress check, with 917 successes. At a load average of 22, its 48 sessions waited up to 3 s for the
event loop, so 689 attempts expired. The driver now sends blocking attempts from their own thread, and the runs use 12 or 24 sessions.

| Fault planted in the client | Reported by |
|---|---|
| No `Recall-After` | `check_abandoned_attempts`; a starved run with 200 entries missed it |
| No `Recall-Replay-After` | `check_abandoned_attempts` |
| No token | `check_read_your_writes` |
| No idempotency key | `check_generated_ids`, `check_idempotency` |
| Unknown reported as refused | The driver's comparison of the exception with the attempts |

These runs found a [fault in the server](retries-and-clocks.md#a-retried-delete-by-filter-deleted-a-memory-outside-its-filter).

Of four runs with all faults on a 32-core machine (57,742 entries), three passed, and one failed C2 twice. A run weighted toward updates gave one such
violation and one of `check_preconditions`. Both of those are updates that a replica wrote again for `Recall-Replay-After`. The repeat keeps its generation and
does not evaluate `If-Match` again, as designed, while the two checkers took it for a new write on that replica.

## Paths behind proxies

The wrong guess above was that a path which leaves the client unchanged also arrives unchanged. Traefik resolves dot segments, even encoded ones. nginx with a
trailing slash in `proxy_pass` also decodes `%2F`, which broke every call of the mem0 adapter. Names and ids with any reserved character now travel in the query.

The tests' `client` fixture runs through both real proxies. With the 0.1.0 client and binary, 9 of the 20 tests in `test_paths.py` fail: five through nginx with
the slash, four through Traefik, and none directly or through nginx without it. My first version of these tests also failed without a proxy, because it asserted
`erased_count`, and so proved nothing about paths.

nginx also refuses a header line over 8 KiB, which the 32 parts of a busy session's token can exceed. Only a response shortens the token, so that session
would fail for good. The client now divides the parts among several `Recall-Token` lines.

## One timestamp for a write

The timestamp moved into the idempotency key, which removed the windows, their widening, and the delay before a retry. While no attempt is in doubt, each attempt
gets a new key, so a backoff cannot make the timestamp stale. Tokens are no longer wholly opaque: the client reads their first integer, the session's timestamp.

A 410 `session_write_lost` can answer the retry of a write that is in doubt. One exception cannot report both, so that call raises `UnknownOutcomeError` and
keeps the token. The next read then reports the loss.
