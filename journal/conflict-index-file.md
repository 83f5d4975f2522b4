# The index of conflicts survives a restart

## Problem

The index of memories with concurrent writes was only in RAM. So for one history retention after each start, `recallstore conflicts` read all rows, even in a cluster without any conflict.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Examine all rows once in the background after each start | A list before its end still scans, and a replica with 400 million rows would read 16 GB at each start (computed). |
| Mark the memories in the row runs | The worker finds a conflict after the flush of its rows. |
| Store the whole index, with what each member had seen | It must be written with every step, or be as stale as the smaller file. |
| **Store the keys and the end of the examined log** | Chosen. An outdated file is still correct, and a missing one only costs the scan. |

## Design

- `log/conflict-index` is written after each flush and after 8 MiB of log. A start examines the entries after it again, with one lookup for each. If some of those are already flushed, it makes one pass over the rows.
- The file names the process that wrote the log up to its end, so it does not outlive a truncation.
- The counter ignores the entries from before the start, so nothing is counted twice.

The simulator found two faults of the first version within 400 seeds:

- **A crash can reduce the ages.** A conflict that had aged, and whose key was removed, was then in a trace and not in the list. The file now says up to where keys were removed, and a list scans until that has aged again.
- A flipped bit stayed in the file of an idle replica. The scrub now removes a corrupt file.

## The memory of the counter

The counter held a summary of every version in a memory's window, which is its whole history after a partition. It now halves the history until it fits 1/16 of the budget, and so omits the oldest conflicts of such a memory. Lists and traces are charged to their request, as before.
A first version used the requests' memory meter. That is thread-local, and the simulator runs other work inside a worker's reads.

## What remains

An overflow of the index still makes lists scan for one retention. It holds one memory for each 16 KiB of the budget.
