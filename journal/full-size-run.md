# The full size: 400 million memories

## The questions that one machine cannot answer

The largest run so far held 12.5 million memories. The full size needs 6 TB of disk and 750 GiB of RAM for its six copies.

1. **Does one cluster of 64 shards load and hold 400 million memories of 3 million assistants,** with the product's own boundaries and heavy-tailed sizes, in 96 MiB plus 320 B for each memory?
2. **Does it serve the peak for ten minutes within the limits,** and where does the time go when nearly every assistant is cold?
3. **Does the rebuild of 30 million vectors keep their ids,** and what do callers notice?
4. **Does a revocation reach 384 machines in 2 s?**
5. **What do a kill, a pause and the loss of a region cost at that size,** at what rate does the cluster fail, and does it recover unaided?

The smallest cluster that answers them has 384 machines with one core, because a machine has 25 GB of disk.

## The run

The build was c88518b9 with LTO. Each of the 384 machines had one core (AMD EPYC with AVX-512), a limit of 2,003 MiB and 25.7 GB of disk. The three regions were 80 ms apart, and twelve 8-core generators routed directly.
All settings were the defaults. It ran once, and took 330 core-hours with the start of the machines.

```sh
python3 -m tools.peak init --shards 64 --memories 400000000 --threads 6 --verify-assistants-one-in 100 --verify-one-in 1 \
    --steps 20000x40,85000x1090,170000x40,255000x40,340000x30,85000x60 --fault delete-index:r1-{1..5}@670+1 \
    --fault kill:r2-7@840+15 --fault pause:r3-9@910+15 --fault kill:r3@990+60 ...    # one --fault for each index
```

| Seconds | 40 to 640 | 340 to 640 | 1145 to 1170 | 1185 to 1210 | 1220 to 1240 | The limit |
|---|---|---|---|---|---|---|
| Operations a second, offered | 85,000 | 85,000 | 170,000 | 255,000 | 340,000 | |
| Succeeded | All | All | All | 250,600 | 312,400 | |
| **CPU per operation, µs** | **862** | **835** | 621 | 505 | 446 | 104 |
| Request threads | 412 | 385 | | | | |
| Commit and peers | 340 | 341 | | | | |
| Flushes, merges and compaction | 19 | 17 | | | | |
| Ticks, the scrub and the rest | 91 | 92 | | | | |
| Search p50 / p99 at the callers, ms | 4.4 / 169 | 4.3 / 155 | 16 / 917 | Failures | Failures | p99 of 50 |
| Write p50 / p99 at the callers, ms | 15 / 229 | 15 / 210 | 31 / 2,000 | Failures | Failures | p99 of 100 |
| Failed or over 1 s | 0.025% | 0.016% | 1.3% | 16% | 39% | 0.01% |
| Device reads per search | 5.5 | 4.5 | 4.8 | 4.5 | 4.9 | |
| Computing / network and other processes / disk / steal / idle, % | 19 / 17 / 5 / 11 / 48 | 18 / 17 / 5 / 11 / 49 | 28 / 22 / 5 / 11 / 35 | 33 / 24 / 5 / 11 / 28 | | |

| Phase | Half / 90% / last, s | Limit, s | The five parts until 90% | The last one |
|---|---|---:|---|---|
| Start of 384 replicas | 5 / 6 / 6 | | 9 / 14 / 0 / 8 / 69 | 41% steal |
| Load | 816 / 820 / 820 | 78 | 32 / 24 / 3 / 11 / 30 | All waited for one generator. The other eleven took 684 to 701 s. |
| The rebuild of five indexes, with 31.3 million vectors | 128 / 239 / 239 | 68 | About 60 / 20 / 5 / 14 / 0 | 14% steal. The fastest took 59 s, with 3%. |
| After a kill of 15 s, and after a pause | 1 | 0.1 | | |
| After 128 replicas of one region were killed for 60 s | 3 / 3 / 4 | 0.3 | 31 / 15 / 2 / 8 / 44 | 53% steal |
| A revocation under load, five times: the worst | 1.49 / 1.55 / 1.59 | 0.08 | | The other four took 1.0 to 1.2 s. |

- **The size fits.** After the load and the ten minutes, the mean replica stored 16.7 GB: 12.2 of log, 4.2 of index and 0.3 of rows. The most at any time was 21.2 GB. The shards had between 5.7 and 7.2 million memories. No replica exited.
  Of its 2,003 MiB, the mean one had 1,503 of cache, 31 of directories and filters, 34 of memtables and replication, and 144 that nothing counts.
- **All 905,762 verified answers were right, and 58,332 vector ids were unchanged after the rebuilds.**
- **The generators counted 89 errors,** and listed 41. Those were all writes at three or four times the peak that ended with `invalid_timestamp`, which is not retryable, although nothing was written: the client reported a delayed attempt's refusal instead of its hedge's `overloaded`. Commit bf8fb458 fixes that.
  Wrong search results are listed first, so the unlisted errors are none from the traffic. They are probably the same, but the generator did not yet count errors by kind.
- **The cost is eight times the limit, because each machine has only 220 operations a second.** A replica commits 217 times a second for 390 entries, so a write costs 3.3 commits and 3.9 device flushes. This size of machine was chosen for its disks, and is the worst for CPU.
- **The reads are the results' entries, not the index.** In seconds 340 to 640, 4.0 of the 4.4 reads of a search fetched its results from the log, and 0.14 fetched index blocks. A read took 2.6 ms.

### The latency limits are missed, mostly on the generators' machines

The first summary blamed a pause of one replica among 384 for 5.6% of slow operations, which cannot be. By generator, nearly all slow operations of any 30 s came from one or two of the twelve, whose hosts then took 40 to 66% of their time.
So the summary now groups each generator's operations by the steal of its own machine in those 5 s.

| Search / write p99 in ms, and failed or over 1 s | Under 5% steal | 5 to 20% | More |
|---|---|---|---|
| Share of the operations in the ten minutes | 30% | 44% | 26% |
| The ten minutes | 48 / 120; 0.0001% | 53 / 125; under 0.0001% | 403 / 500; 0.095% |
| The rebuilds' first 130 s | 46 / 120; 0 | 53 / 125; 0.0001% | 3,513 / 6,442; 3.3% |
| The kill and the pause | 44 / 115; 0.0001% | 50 / 120; under 0.0001% | 5,417 / 8,000; 8.2% |
| The lost region, until 60 s after its recovery | 250 / 403; 0.022% | 162 / 354; 0.003% | 677 / 1,189; 0.73% |
| Twice the peak | 96 / 149; 0.002% | 125 / 169; 0.006% | 1,242 / 2,594; 2.3% |

A generator that runs gets 99.99% and a search p99 of about 50 ms. Its write p99 of 120 ms still misses the limit. A write needs two machines, of which the mean one lost 11% and the worst 50%.
Over all generators, the lost region failed or delayed 0.39%, or 0.38% without `behind_token`, and 2.5% in its worst 10 s. Only 1,243 of those 41,502 operations failed.

**The run did not find the cluster's highest rate.** At three and four times the peak the generators started their requests seconds late, and most failures were operations that they never sent, while the replicas' machines were a quarter idle.
The slow operations ended 35 s after the rate had returned to the peak.

### Faults of the tools

- **The first three revocations took 2.9 to 5.9 s,** and all replicas refused the key within 0.8 s of each other. The tool's 384 polling threads had delayed its own request, it seems. With polls that start after the acknowledgement, and other coordinators, the times were those above.
  They are upper bounds that include one sweep of all replicas, which takes 0.3 s. In three of the five, the answer named one to three shards that had not confirmed within 0.8 s.
- **The summary gave each rebuild 0 s,** because the sample of vector ids delayed the kill beyond the fault's end. It now waits for the restart.

## Sixteen shards on one machine

Before that, `python3 -m tools.peak local --shards 16` ran 96 replicas on one 32-core machine, at e09402b0 without LTO. It served 20,000 operations a second for 45 s, and all 169,475 verified answers were right.
