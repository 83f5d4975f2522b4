# Dividing shared resources among tenants

## Problem

One scoped key could stop all others with 16 slow deletes by filter, 4 slow prefix searches or 4 stalled uploads. Only searches and lists of named assistants had a share of anything
(`isolation.md`). Idle connections without a key could occupy the client port and the peer port.

## Inventory

| Resource | Before | Now |
|---|---|---|
| Request threads and their queue | First come, first served, except for named searches and lists | Fair semaphore |
| Scan threads | One on a small machine | Fair semaphore over four times as many, so one tenant has about as many as before |
| Audit thread, disk permits | First come, first served | Fair semaphore |
| Body permits | One pool | Three fair semaphores (`request-memory.md`) |
| The two commit queues | Refused everyone when full | A fair semaphore before each |
| HTTP/2 streams | 1,024 on each connection | Fair semaphore |
| Connections, peer handshakes | Accepting stopped at the limit | The tenant with the most loses its oldest |
| Event loops | Every second late request was refused | The same, but only for tenants with at least the mean number of late requests |
| Buffers of io_uring reads | First come, first served | Unchanged: they are held for one read, behind the disk permits |
| Waits for a token | No pool | Unchanged: a waiter holds only its memory, for 500 ms |
| Open backups | Eight | Unchanged: only unscoped admin keys open them |
| The log, the index backlog, the caches, disk space | Shared | Unchanged. Entries from peers fill them too, and must be applied in order |

## The rule

A tenant may hold a fraction of what the others leave. Switches divide their packet buffers in this way, as "dynamic thresholds". The alternatives were reasoned about and not built:

- **Round robin over waiting tenants** is fair only when permits come back. A delete by filter can hold a thread for minutes, and an upload its memory for 120 s.
  It is kept for the order of waiters, and is all that disk permits need.
- **A fixed quarter for each tenant** is exhausted by four tenants. With the dynamic rule, eight threads go 2, 2, 1, 1, 1, 1.
- **One level only** would let one cold, huge assistant block an application that has a single prefix key, which the release prevented. So each assistant also has a share within its tenant.
- **An exact map of tenants** needs a shared lock on every acquisition. Hashed buckets need one shared atomic, at the price that 1 in 16,382 other tenants shares a bucket with a busy one.

The price of keeping room is that a lone tenant gets half of the memory and of the commit queue, and a lone assistant a quarter of the threads. Its effect on an import was not measured.

Connections cannot use the semaphore, because their tenant is unknown when they are accepted. They are evicted afterwards instead.

## What the measurements found

Another tenant sent a put every 50 ms during each run of `request-memory.md`.

- Beside 30 large updates, the release refused 5 of its 27 puts. Now none of 61 was refused, but the slowest took 1.7 s at optimization level 0. A batch of 65 MB is atomic in the one log, so later writes wait for it.
- **The first version counted only reads and writes as late requests.** Under a flood of 64,000 keyless streams, the one writing tenant was thus the heaviest sender, and was refused once. Every request now counts.
  The same flood then caused no refusal, but its arrival still delayed one put by 2.5 s, because an event loop runs tasks in arrival order.
- A put seemed to wait 5.5 s beside the large filters. The measuring script was encoding them under its interpreter lock; without that, the slowest took 0.19 s.
