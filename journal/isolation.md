# Isolation from demanding assistants

## Problem

A huge, hot or importing assistant may at most double the others' p99. On two replicas at 14,000 operations a second, an import raised the others'
write p99 from 28 ms to between 655 and 1,057 ms, and hundreds of their requests took over a second.

## Imports

Three mechanisms made small writes wait for batches. They shared one queue. The index backlog delayed all writes alike. And a peer confirms in
sequence order, so a small write waited for up to 29 MB of batches that were committed before it.

Writes over 128 KiB now have their own queue. While small writes arrive, large ones are committed only up to 2 MiB of unconfirmed bytes, and the backlog
delays them first. After 500 ms a large write goes regardless, so the priority never makes it expire. The three parts were not measured apart.

| One run each | Imported per second | Others' search p99, ms: before / during | Write p99 | Failed or over 1 s |
|---|---|---|---|---|
| One queue | 68,000 | 10.4 / 32.5 | 28 / 823 | 177 |
| Two queues | 40,000 | 9.6 / 12.7 | 29 / 92 | 0 |
| Also without huge pages, on another machine | 47,000 | 1.7 / 3.2 | 19 / 49 | 0 |
| d615760, on a quiet machine | 58,000 | 2.8 / 5.2 | 20 / 54 | 0 |

An import that competes with other writes is about 40% slower. A lower limit would leave one batch in flight and halve it again.
A trace of the last run shows that event loops still spend milliseconds on preparing a batch and rendering its receipts.

With runs synced every 2 MiB (`peak-load.md`), the others' write p99 was 33 and 36 ms beside 500,000 memories. Beside a million, after the other scenarios, it was 113 ms.
That run had no CPU steal, and its cause was not found.

**The 2 MiB limit at first also applied between regions.** Loading 4.5 million memories over a round trip of 80 ms then timed out twice.
With the limit applied only within a region, 1 million load in 11 s, and 4.5 million in 47 s.

## Huge assistants

One run showed a p99 of 5.6 s beside an assistant of a million memories. **It did not recur**: the same command and build gave 9 ms on another machine.
In a profile over its scenarios, a fifth of the CPU time went to first touches of memory, which these virtual machines fetch from their host. That is the
likely cause, and it is not confirmed.

Reading the code showed a real hazard. Every request for a cold huge assistant takes a thread and then waits for the one load of its view,
which took 1.5 s. A 4-core replica has 16 such threads. One assistant now gets a quarter of the threads and of the queue. The gain was not measured.
