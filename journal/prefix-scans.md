# Searches by prefix

## Problem

Every LangGraph search has a prefix, which usually selects one assistant. Release 0.4.0 treated each prefix as a scan of the whole store, in three ways.

1. It walked all nodes of the memtables for their names, and took 1,025 names from each run, even beyond the prefix.
2. It ran on the pool for wide scans, of which a scoped API key gets one thread on a small machine. One wide scan then blocked all searches of that key.
3. During an index rebuild, each request read the unindexed log for names, and was refused above 256 MiB.

## Names in a memtable

| Option | Outcome |
|---|---|
| A sorted map that the commit thread maintains | Not built. Each first write of an assistant would pay an allocation and several cache misses, also on replicas that serve no prefix. |
| **A sorted map that readers bring up to date** | Chosen. Each name is inserted once. Up to 64 new names are compared one by one, so few readers need the write lock. |

The first scan after many writes sorts their names on a blocking thread. A run now takes one binary search, and stops at the end of the prefix.

## The pool

The handler resolves the prefix without blocking. With at most 100 assistants, the number that a request may name, the read runs like a named one, on the event loop.
If the resolution would block, the request counts as wide once, and its work makes the next one cheap. The read resolves the prefix again on its own snapshot.
Passing a new error through the layers would have saved that second resolution, but `WouldBlock` already has too many meanings.

## Names during a rebuild

| Option | Outcome |
|---|---|
| Read one entry for each assistant hash in the rows | Not built. It reads far less, but two names with one unkeyed hash would hide an assistant from the search. |
| Store the names in the row runs | Not built. It would remove the wait entirely, but costs space in every run for a rare state. It is the next step if the wait matters. |
| A pass by the rebuild's workers | Not built. Every rebuild would read the log twice, and the rebuild's rate limit would apply. |
| **One pass that the requests share** | Chosen. It runs backward, so that it meets the rebuild. |

A request waits for the pass if at most 2 GiB remain. Otherwise it reads one segment and gets `repairing`, so traffic drives the pass to its end. That branch has no test at its real size.
The names are discarded when the last gap closes or a new one opens. A snapshot that is older than the scanned one repeats its read, because compaction may have removed entries in between.

## Measurements

Three runs each, old and new at the same time, without LTO, on a machine with a load average of about 100.

| Case | Change that it measures | 0.4.0 | Now |
|---|---|---|---|
| CPU of a search without other unflushed assistants, ms | | 0.28 to 0.48 | 0.28 to 0.40 |
| The same after writes to 150,000 other assistants | Sorted names | 2.1 to 2.4 | 0.37 to 0.45 |
| Narrow searches of one client during 20 searches of 40,000 assistants | The pool | 37 to 43 | 20,700 to 22,300 |
| CPU with 100,000 unindexed memories, ms | The shared pass | 91 to 106 | 0.22 to 0.42 |
| The same with 300,000 | The shared pass | Refused | 0.27 to 0.36 |
| A search by name in those runs | | 0.19 to 0.35 | 0.21 to 0.50 |
