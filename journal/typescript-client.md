# The TypeScript client

## Problem

Behind nginx, plain `fetch` missed 25 of 500 of its own writes, because it sends no token. It also cannot retry a write safely.
Much assistant code runs in Node or in Cloudflare Workers, so it needs a client with the Python client's promises, on `fetch` alone.

## Decisions

Only the chosen options were built, so the others have reasons instead of numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Attempts | One at a time, with a timeout that doubles. "In doubt" is then one flag that is never cleared. | Hedging needs budgets and health statistics, which are most of the Python client's dispatcher. The price is 2.5 s for the calls that meet a paused replica. |
| Unknown puts | They go into the session's token at once, and the replica protects the update. | Repeating them, as Python does, needs their bodies and rules for deletes and erases. The price is that other sessions are not protected, and that the update fails while a member is unreachable. |
| A key's time | An upper bound from a recent fast response, or else a new `Recall-Time`. | Fetching it for every write doubles the requests. A lower bound would order a write before another session's acknowledged one. |
| A large token | At most 6,000 bytes where possible, with placeholders, merges, and the body of a scan. | Python splits it into header lines, but `fetch` joins those, and nginx refuses a line over 8 KiB. |
| Bursts | `maxConcurrency`, which bounds the parts. | Without it, `Promise.all` of 1,000 writes leaves 1,000 parts, which each call of the next burst would merge. |
| Large integers | A `bigint`. A response with a number of 16 digits takes a second, slower path. | Node 20 gives a reviver no source text. A parser of our own would slow every response. |
| An aborted write in doubt | `UnknownOutcomeError`, with the key. | The signal's reason looks like "nothing happened", and has no key. |
| Return to a failed URL | A probe of `/readyz` in the background. | Trying it with real calls costs each of them an attempt timeout for as long as it is paused. |

## Measurements

The process's CPU time for one call, on Node 20.20 and a debug server, with a load average of 160 on 32 cores. Each figure is the mean of 640 calls, four at a time, with 384 dimensions.
The cases alternated in one process, and the first round includes the JIT compiler. Plain `fetch` sent an embedding that was already encoded.

| Call | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| Search, 10 results | 2,372 µs | 800 µs | 720 µs | 783 µs |
| The same with plain `fetch` | 1,249 µs | 648 µs | 548 µs | 579 µs |
| Add | 1,275 µs | 838 µs | 892 µs | 857 µs |
| The same with plain `fetch` | 930 µs | 800 µs | 711 µs | 696 µs |

Node's `fetch` is about three quarters of the cost or more, so the client was not tuned. A call took 1.00 requests, also with 32 concurrent writes to two shards, so time fetches and merges are rare.

With the default timeouts and a paused member of the asked or of the other shard, no call of 360 failed. The slowest add with its count took 2.7 s.

## Checks

- Three planted bugs each failed tests: no `Recall-Token`, a write that is never in doubt, and a wrong CRC-32 in an unknown put.
- The packed package put, got, searched and counted in `workerd` with the compatibility date 2024-01-01. The test suite checks only the options of `fetch`, to avoid that dependency.
- The first version failed a write if the first replica was starting, because such a replica reports its status without `Recall-Time`. Reading the API's page again found that, and no test had.
- The types that openapi-typescript 7.13 generates accept a plain search and a plain add. For a list and a count they require every field that has a default, unless it runs with `--default-non-nullable=false`.
