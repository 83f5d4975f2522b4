# An independent test of frames, latches, stripes and row scans

A tester, which is a model and wrote none of this code, drove optimized real processes (38df5d62 to c132fc43) on a machine with a load average of 170 to 280.
It wrote its own framed client and filter oracle in Python, and read the code to aim its faults. It found two bugs:
[a stripe without a timeout](bugs/stripe-stalled-before-first-byte.md), and [whitespace around keys](bugs/whitespace-around-keys.md).

## The framed protocol

| Check | Result |
|---|---|
| 2,150 requests by frames and by HTTP/1.1, on two shards, with five kinds of key. Reads had real data; the other routes got bad methods and bodies. | Equal, except for padded header values (fixed) and the cases below |
| 15,340 binary search results against their JSON, without dates and vector ids | Equal, also for integers above 2^64, subnormal floats and `k` 1,000 |
| 51 pairs of puts of a body as editors save it, on each of two shards | Equal |
| Rate limits, and a revocation during an export and an upload, direct and forwarded | Enforced |
| 58,000 puts of the Rust client through resets, half-closes, stalls, evictions, kills, pauses and shutdowns | None of the 5,263 definite failures was applied, and all 48,425 receipts were |
| Mutated and truncated frames, unread responses, false lengths, and floods of pings and cancellations, with a budget of 64 MiB | No crash, and at most 128 MiB resident. Another tenant had no error, and waited at most 0.5 s. |
| The CLI against 0.4.0 and the reverse, and through nginx, with and without TLS and a path | All eight commands work |

A sequential Python client made 20,000 searches in each of ten alternating rounds. No difference exceeds the noise.

| Server | Requests a second, median (range) |
|---|---|
| Framed | 28,000 (21,900 to 41,500) |
| Framed, `poll_interval_us = 0` | 30,800 (25,400 to 39,500) |
| HTTP/1.1 | 27,000 (22,700 to 35,400) |
| HTTP/1.1, `poll_interval_us = 0` | 24,000 (21,700 to 34,200) |
| 0.4.0, HTTP/1.1 | 28,400 (19,500 to 37,200) |

These differences remain:

- A framed `HEAD` gets a body. A framed target can have a space, a line break or `#` as a literal character. No bundled client sends these.
- Without TLS, a TCP proxy that accepts and then closes a connection looks like an HTTP/1.1 server, so the client uses that protocol for 60 s. This weakened a first run of the faults, whose proxy then had to wait for its replica.
- An import does not finish through a listener that speaks only HTTP/2 without TLS, because long requests use HTTP/1.1. That of 0.4.0 does not either.

## The write path

From 53 to 923 clients sent patches, batches of up to 300, conditional updates, deletes by filter and erases to the same memories on three replicas of a shard, and cancelled a tenth of them.
The five runs had no fault, kills and pauses, full disks, a small budget, and a throttled index. Each patch set a key of its own, and the logs were searched for the marker of each refused write.

Of 53,000 writes, each that was not cancelled or cut got an answer. No acknowledged patch was missing, no refused write was in a log, and all audits agreed. The slowest answer took 10 s, in the run with 923 clients.
The black-box check passed on six replicas with `--keys --seed 9101` (20 faults), and with `--operations --seed 9102` (full queues and disks, power losses): 41,000 verified reads in all.

## Stripes

A proxy stalled, reset or half-closed one stripe, before its first message or within one, during a heal of 120 to 320 MB. All runs converged with equal digests. A stall can delay the heal by 10 s.

With a budget of 256 MiB, most heals opened no stripe, although the proxy limited each connection to about 20 MB/s. Probably the credit then fits in the socket's buffer, so that no queue forms. With 1 GiB, all three did.

## Filters on small chunks

17,600 random searches, lists and counts on assistants of 1 to 40 memories matched the oracle: in the memtable, after a flush, after further patches and deletes, and after a restart.
The metadata had dotted, empty and escaped keys, several spellings of numbers, long strings and oversized summaries. A wrong `$lte` in the oracle caused 514 mismatches.
The oracle's first version wrongly compared timestamps for equality as strings. They are equal if their instants are.
