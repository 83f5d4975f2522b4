# The busiest assistants and the slowest requests

**Problem.** No log line or metric named an assistant, so an operator could not find a hot tenant, and a slow request's log line had only its duration. The view must have fixed memory and cost under 1% of the main job.

## Counting

| Option | Why not |
|---|---|
| A map of all assistants | Its size follows the traffic. |
| Space-Saving | It ranks by one weight, and we need two: a tenant can be hot by requests or by CPU time. A new entry also inherits the evicted count, which shows quiet tenants as busy. |
| A table for each thread | There are up to hundreds of blocking threads, and a tenant's share of each table would be too small to survive. |
| **16 locked tables of 64 names for each 10 s, by hash** | Chosen. A full table keeps its top 16 by each measure. Totals can only be too low. Seven windows take about 2 MB with the longest names. |

Among 200,000 tenants with one request each, one with 1% of the requests keeps at least 97% of its count (a unit test).

## CPU time

The wall time of a poll is cheap to read, but on an overloaded machine it charges preemptions to whichever tenant is running, exactly when the view is needed. The thread's CPU clock is right, but is a system call.
So a busy replica samples. Jobs on blocking threads are always measured, and record themselves, because the client of an expensive request has often left before it ends.

The first version sampled only the clock, and counted every request. That was a wrong guess: the table, whose cache lines move between threads, cost more than the system calls.

| Share of the replicas' `perf` samples | Functions of the view | Clock reads, which include those of all other code |
|---|---:|---:|
| Sampling the clock | 0.6% | 0.9% (all threads and the generator) |
| Sampling the count too | 0.30%, 0.33% | 0.53%, 0.57% (request threads) |

These are three replicas at 10,000 operations a second, built without LTO, on a machine with a load average of 70 to 160. The view adds two clock reads to a search and three to a write, so the second column is an upper bound.
No run compared builds with and without the view, because the machine's noise is far above 1%.

## Phases

A request has one current phase, and each wait sets it. The clock is read only at a change, and the phases always add up to the duration. A wait that sets none shows as `processing`.
The profile records itself when it is dropped, so cancelled requests, which are the slowest, are listed too.

## Merging

A browser may contact only the replica that served the console, and a command behind a load balancer reaches an arbitrary one. So one replica asks all members over the peer port, and the command and the console share that code.
Each member sends only its top entries, so a tenant that is spread thinly over many members can be undercounted.
