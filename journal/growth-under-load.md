# Growth under load

## The command

`cluster grow` prepares one new replica for each member, adds those, and splits the shard. It can run for hours, so every step can be repeated, and `growth.json` holds the plan.

| Problem | Options | Choice |
|---|---|---|
| The preparation is interrupted | Write the plan last, which leaves directories that `cluster up` would start and wait for forever. Write it first, which lets `cluster up` start incomplete ones. | The plan is `growth.draft` while the directories are written. The next command deletes a draft's directories, and `cluster up` skips them. |
| When has a new replica caught up? | Wait for `lag` 0. At 85,000 operations a second, five of twelve healthy replicas showed that in at most 1% of their samples. | It is ready, and its lag is 0 or below what it has received since the previous poll. |
| Does a default boundary exist? | A dry run of the split. Before the additions, a shard of two or three members fails its member counts. | List two assistants of the range. |
| Is the new replica running? | Ask for its status, which sends the admin key to whatever program has the port. | `/healthz` without a key. |
| A host gains replicas | The memory limit was divided at the start. Six old replicas would keep a sixth each, and six new ones take a seventh each. | The limit follows the shard map every 2 s. Budgets and threads stay until a restart. |
| Should new replicas inherit `[tuning]`? | They may have other machines, and scripts append that table to generated files. | No, as with `cluster add`. |

Two faults showed in the first tests. The command locked the cluster's directory against a second command, and then waited for its own lock, because the function that replaces a file had begun to lock that directory too. It now locks `ca.crt`.
And a `shard list` right after two concurrent splits showed one parent in one of six runs, because the answering replica had not heard of the other split. The command now waits up to 15 s until all reachable members list the children.

## Six machines become twelve

The build was 31220272 with LTO. Each 8-core machine had 1,317 MiB, the regions were 80 ms apart, and three generators sent 60,000 operations a second to 3 million memories. The growth started at second 120.
The hosts were noisy: they took 14% of the time in the first run and about 20% in the second, and up to half of one machine's. All 190,397 and 213,744 verified answers were right.

```sh
python3 -m tools.peak init --memories 3000000 --memory-limit-mb 1317 --grow-at 120 --steps 20000x20,60000x440 --new-hosts ...
```

| Without faults | Before, seconds 60 to 120 | The copy | 10 s around the split | The cleanup | After |
|---|---|---|---|---|---|
| CPU per operation, µs | 250 | 454 | 363 | 279 | 268 |
| Search p50 / p99 at the callers, ms | 7.2 / 261 | 13 / failures | 8.5 / 136 | 6.0 / 62 | 6.0 / 68 |
| Search p99 of the median generator, ms | 36 | Failures | 92 | 42 | 37 |
| Write p50 / p99, ms | 39 / 805 | 105 / 771 | 42 / 324 | 30 / 149 | 31 / 142 |
| Failed or over 1 s | 0.17% | **2.5%** | 0.0002% | 0.013% | 0 |
| Device reads per search | 2.1 | 3.2 | 3.5 | 0.8 | 0.7 |
| Stored on a replica at the end, GB | 10.4 | 11.1 to 12.4 | | 6.7 to 8.5 | 6.1 to 6.8 |

| Seconds after the start, until all were | Half / 90% / last | Limit | Computing / network and other processes / disk / steal / idle until 90%, % | With the faults |
|---|---|---:|---|---|
| Ready, of the six new replicas | 62 / 115 / 115 | 9 | 13 / 6 / 7 / 15 / 58 | 60 / 130 / 130 |
| Activated | 117 / 117 / 117 | | 27 / 9 / 9 / 14 / 41 | 179 / 179 / 179 |
| Detached | 118 / 118 / 118 | | | 185 / 185 / 185 |
| Complete | 260 / 271 / 274 | 11 | 22 / 9 / 6 / 14 / 50 | 338 / 387 / 406 |

The limit counts only the CPU for applying the entries. Half of the new replicas wait for the other half by design. The last one to complete had applied 1.4 times the median's entries, and with the faults had lost 51% to its host.

- **The time and the balance meet their targets.** The growth took 275 s of the ten minutes. Afterwards the shards' requests were within 2% of their mean, and the replicas' bytes within 8% of their median.
- **The limits are missed during the copy.** Searches were refused as `overloaded`, 8.7% of all operations in the worst 10 s. The six old machines were already at their limit on these hosts, as the first column shows, but the copy is what failed them:

  | An old replica, in seconds 125 to 170 | Read from its disk, MB/s | Entries sent, MB/s | Mean time of a read, ms |
  |---|---|---|---|
  | Before the growth | 102 to 145 | 16 to 20 | 0.6 to 2.3 |
  | The four main sources | 615 to 716 | 119 to 132 | 3.3 to 11 |

  So a source read five bytes for each one that it sent, while the receivers were mostly idle. The guess is that each origin's stream reads the whole log, in which six origins are interleaved. Any refill of a wiped disk did the same. Commit aaddc941 reads the log about once for each receiver, and has not run on these machines.
- **The split and the cleanup are hardly visible.** The latencies during the cleanup equal those after it. It takes over half of the time because it is throttled: its thread had 12% of a core.
- **The faults cost time, and no answer.** A new replica was killed for 15 s during its copy, and a region was cut off with its clients for 60 s during that of its second one. The command waited, and finished after 407 s without help. 1.7% of the operations failed or took over a second.
  The partition did not meet the two seconds between the proposal and the detach.

## The second attempt

**The question:** do the single read of the log, the paced backlogs and the client's new failover remove the copy's failures on separate machines, and what does a lost region do to a growth?

The build was 0124bd5f with LTO, and the plan was the same, with the growth from second 100. The machines had AVX2, and were the quietest of [a larger set](ten-times-the-rate.md#ten-shards), with 3% steal. All 185,730 verified answers were right.

| Without faults | Before, seconds 40 to 100 | The copy | 10 s after the split | The cleanup | After |
|---|---|---|---|---|---|
| CPU per operation, µs | 211 | 350 | 307 | 234 | 216 |
| Search p50 / p99 at the callers, ms | 4.1 / 29 | 4.6 / 37 | 4.6 / 31 | 4.3 / 19 | 3.7 / 13 |
| Write p50 / p99 at the callers, ms | 23 / 57 | 26 / 105 | 24 / 68 | 23 / 74 | 22 / 48 |
| Failed or over 1 s | 0 | **0** | 0 | 0 | 0 |
| Device reads per search | 1.9 | 2.1 | 2.5 | 0.6 | 0.5 |
| The most that a replica read from its disk / sent, MB/s | 86 / 25 | 289 / 150 | | | |

| Seconds after the start, until all were | Half / 90% / last | Limit | The five parts until 90% | The last one |
|---|---|---:|---|---|
| Ready, of the six new replicas | 56 / 109 / 109 | 9 | 11 / 7 / 7 / 3 / 72 | It waited for its turn and its source. |
| Detached | 110 / 110 / 110 | 9 | 22 / 11 / 5 / 3 / 59 | |
| Complete | 253 / 275 / 276 | 11 | 18 / 11 / 4 / 3 / 65 | 1.5 times the entries |

- **Nothing failed or took over a second, and no p99 doubled.** Only the write p99 during the copy missed its limit, by 5 ms.
- **The hosts were much quieter than in the first attempt,** so this run does not say how much each fix gained. The sources now read about twice what they send, with their searches, instead of five times.
- **Afterwards the shards' requests were within 4% of their mean.** The replicas stored 6.2 to 8.6 GB, with a median of 6.3, but those samples are up to a minute old, from around the end of the cleanup, so the balance of bytes is not shown.

### With a kill and a lost region

A first attempt never started, because the previous run's replicas had not been stopped. In the second, a new replica was killed for 15 s at second 115, and all replicas of one region for 60 s at second 150, during the copy. All 217,527 verified answers were right.

| Seconds | 40 to 100 | 100 to 150 | 150 to 210, without the region | 210 to 375 | 380 to 520, the cleanup |
|---|---|---|---|---|---|
| Search / write p99, ms | 105 / 648 | 36 / 105 | 420 / 569 | 120 / 261 | 21 / 85 |
| Failed or over 1 s | 0.12% | 0.005% | 0.36% | 0.0001% | 0 |

- **The command finished unaided after 482 s.** Half, 90% and all of the replicas were complete after 437, 480 and 481 s, and the last one had 1.3 times the entries. The traffic ended a minute before that.
- **0.052% of the operations failed or took over a second during the growth, or 0.026% without `behind_token`.** That misses the 99.99%. Most were in the 10 s after the region's death, when 1.5% did, and four machines took the whole load beside the copy. The slow writes before the growth were not diagnosed.
- **A paced copy has a long tail.** The last new replica received 110,000 to 140,000 entries a second until it lacked 470,000. It then gained only 6,000 a second on the writes, and needed 70 s for that rest, with idle cores, while a source lost about 20% to its host.
  That rate is the [floor of a paced backlog](paced-shipping.md), twice what its origin adds. It stays: a higher floor would take CPU from a source whose own requests already queue, to shorten a growth that meets its target.
