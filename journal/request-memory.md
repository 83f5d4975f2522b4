# The memory that requests hold

## Problem

Only bodies over 128 KiB counted against a limit. Responses, the records behind an update, decoded filters, connection buffers and HTTP/2 streams did not.
Thirty unread responses took five times the budget, and so did a client without a key.

## Result

Two replicas on two busy cores, with `memory_budget_mb = 464`, the default in a container of 1 GiB. The figure is one replica's peak resident memory (`VmHWM`), from one run each.
The release was built at optimization level 1 and the new code at level 0, which adds about 12 MiB. The assistant has 1,000 memories of 65,000 bytes.

| Concurrent requests of one tenant | Before, MiB | After, MiB |
|---|---|---|
| 30 unread searches with `k` 1,000 | 2,375 | 178 |
| 30 unread list pages | 1,200 | 138 |
| 30 unread traces of 1,000 versions | 2,574, with 14 unanswered after 30 s | 224 |
| 30 unread log pages | 1,615, with 6 unanswered | 127 |
| 200 unread backup pages | 387 | 115 |
| 30 batches that each update 1,000 memories | 1,137 | 218 |
| 60 deletes with a filter of 2 MB | 606 | 190 |
| 2 bodies with a 30 MiB string where a number belongs | 973 | 62 |
| 2,000 unfinished headers of 400 KB, without a key | 794 | 34 |
| The same at 32,000 bytes, just within the new limit | not run | 112 |
| 6,000 unfinished TLS handshakes of 60 KB | 455 | 151 |
| 500 HTTP/2 connections with 128 unread `/metrics` each | 2,594 | 131 |

In the first four rows one request was answered and 29 got `overloaded` after 5 s.

## Design

- **A meter on the thread counts reads.** Reserving the worst case in advance would take 1.5 MB for a search with `k` 10, which needs about 25 KB. So each read of the log charges a
  thread-local meter before it allocates, and scans reduce the charge when they drop entries. New code that reads entries is counted without any change.
- **A call that gets no memory is stopped, waits, and is repeated.** Waiting on its thread would hold the thread and a partial result. While memory is free, the reservation grows in place.
- **Three size classes prevent deadlock.** A request that holds a body and then needs more waits only for a higher class. The highest class counts requests and not bytes,
  so it never waits again, and every valid request fits. It has two permits, because with one a single slow reader would exclude all other tenants.
- **The first 32 KiB belong to the connection.** A usual search or write then touches no shared counter and allocates nothing more. Its speed was not measured.
- **The reservation travels in the response's last chunk.** hyper drops a body once it has queued the bytes, long before they are written.
- **Large responses are copied out in pieces of 16 KiB**, so that a stalled one can be freed. Closing its connection instead would end other tenants' streams behind an HTTP/2 proxy.

## Rejected without building

- **Rendering while sending.** It would halve a large search's peak, and cut that of a text of control characters from 560 MiB to about 65. But a cached entry shares a block of 64 KiB, so an unread
  response of 1,000 small entries could keep 64 MiB of evicted blocks. A batch of updates also stays as large as it is.
- **The allocator's per-thread counters.** They would also count the loading of cached views, which outlive the request.
- **Letting HTTP/2 uploads wait.** Their unread data fills the connection's window and blocks the stream that holds the memory. A window for all streams is no way out, because h2 derives its
  allowance for tiny frames from it, which would be 16 MiB for each connection.

## Surprises

- serde's error for a wrong type repeats the value with escapes, and is formatted several times. That made 30 MiB into 475 MiB. Strings over 2 MiB are now refused before parsing.
- `/healthz` read a body of up to 32 MiB without a key, only to check that it was empty. Routes without a body now take 8 KiB.
- The first tests expected a response of 8.5 MB to block its tenant's next one. It did not, because a reservation moves down a class once the entries behind the response are dropped.

## Not counted

These are bounded by a number of threads, and not by the budget: the view of an assistant that does not fit the cache, the working data of a scan, the error for a string of up to 2 MiB,
the 4 MiB that an event loop may read before it reserves them, the audit, and a write that the commit thread plans again. Receipts are sent even if no memory is free, since their write is committed.
