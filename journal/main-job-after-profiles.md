# The main job after the cheaper commit path, and a profile-guided build that did not finish

## Question

Since [the last comparison](main-job-after-frames.md), the [commit path](commit-path-cost.md) has changed, and a [profile-guided build](profile-guided-builds.md) was added.
What does each give on an idle machine, and does the profile slow down work that its training does not run?

**Only the first question was answered.** The profile-guided build [reached its timeout](profile-guided-builds.md#the-first-run-of-the-whole-script), so every figure below is from a plain `cargo build --release`.

## Method

An otherwise idle 32-core virtual machine (AMD EPYC, without VNNI) ran release builds of af7783c and 2a13786e in turn, three times each, each with its own generator. Both had the seeds 9101, 9102 and 9103.
A run had 200,000 memories, one shard and one disk, and the host stole at most 0.09 cores. The two lowest rates verified every search, and the others one in ten. The lowest rate was measured for 4 s.
None of over 520,000 verified answers was wrong, and no operation failed or took over 1 s. The later [fix for blocked links](bugs/burst-of-searches-closed-a-link.md) is not included.

```sh
recallstore-bench run --replicas-per-region 2 --rate 20000 --seconds 8 --warmup-seconds 3 --threads 4 --verify-one-in 10 --seed 9101
```

## Results

Each cell lists the three runs.

| Replicas, and operations a second | 0.4.0, µs per operation | Now | Change of the median | Target | Cost model |
|---|---|---|---:|---|---:|
| 12, at 40,000 | 272; 232; 224 | 180; 170; 176 | -24% | 165: missed by 7% | 91 |
| 6, at 20,000 | 207; 201; 208 | 134; 146; 145 | -30% | 140: missed by 3%, met in one run | 72 |
| The same over HTTP/2 with JSON | As above | 175; 170; 177 | -16% | | |
| 3, at 10,000 | 185; 187; 188 | 132; 145; 131 | -29% | 125: missed by 6% | 68 |
| 12, at 3,000 | 1,152; 1,144; 1,154 | 599; 687; 638 | -45% | 520: missed by 23% | 257 |
| 3, at 1,000 | 512; 455; 505 | 543; 467; 552 | **+7%** | | |

| Searches, ms | p50 of 0.4.0 | Now | p99 of 0.4.0 | Now |
|---|---|---|---|---|
| 12, at 40,000 | 1.8; 1.7; 1.5 | 1.2; 1.1; 1.2 | 16; 27; 5.6 | 4.6; 3.5; **42** |
| 6, at 20,000 | 0.6; 0.6; 0.6 | 1.0; 1.0; 1.0 | 2.8; 2.2; 2.2 | 2.3; 2.5; 2.4 |
| The same over HTTP/2 | | 1.3; 1.3; 1.4 | | 3.4; 3.1; 3.3 |
| 3, at 10,000 | 0.5; 0.5; 0.5 | 1.0; 1.1; 1.0 | 2.1; 1.9; 1.9 | 2.6; 2.6; 2.4 |
| 12, at 3,000 | 0.7; 0.6; 0.7 | 0.5; 0.5; 0.4 | 2.3; 2.1; 2.0 | 1.6; 1.7; 1.4 |
| 3, at 1,000 | 0.4; 0.4; 0.4 | 0.4; 0.4; 0.4 | 2.0; 1.5; 2.1 | 2.6; 1.8; 2.4 |

| Writes, ms | p50 of 0.4.0 | Now | p99 of 0.4.0 | Now |
|---|---|---|---|---|
| 12, at 40,000 | 17; 14; 15 | 18; 17; **145** | 35; 39; 38 | 49; 45; **381** |
| 6, at 20,000 | 13; 12; 13 | 14; 14; 14 | 24; 23; 23 | 22; 22; 22 |
| The same over HTTP/2 | | 15; 14; 14 | | 23; 22; 22 |
| 3, at 10,000 | 18; 19; 19 | 13; 14; 13 | 33; 33; 33 | 21; 21; 21 |
| 12, at 3,000 | 6.1; 5.8; 6.0 | 2.9; 3.6; 3.2 | 17; 17; 17 | 12; 13; 8.6 |
| 3, at 1,000 | 13; 13; 14 | 2.4; 2.0; 2.5 | 30; 28; 30 | 7.1; 4.0; 5.3 |

- **The write p50 at 1,000 a second meets its target of 5 ms. The medians miss all four CPU targets.**
- Relative to 0.4.0 on the same machine, six replicas went from 0.77 in the last comparison to 0.70, and twelve at 3,000 a second from 0.59 to 0.55. Three at 10,000 went from 0.65 to 0.71. The two machines differ, and so do equal runs, by up to 15%.
- **Three replicas at 1,000 a second use 3 to 9% more CPU than 0.4.0 in every round,** where the last comparison found 11% less.
- **Twelve replicas at 40,000 a second have a higher write p99 than 0.4.0 in every round, and one run misses the limit of 100 ms.** The host stole 0.01 cores in that run, and its CPU per operation was normal.
  The shared disk is a suspect, but it was not measured, and the cause was not traced.

## Where the time goes

These are µs per operation of six replicas at 20,000 a second, from each thread's `schedstat` during 7.7 of the 8 seconds. Their sums are within 1% of the totals above.

| Threads | 0.4.0 | Now |
|---|---|---|
| Request | 140; 141; 143 | 106; 113; 112 |
| Peer | 28; 28; 29 | 0.6; 0.7; 0.6 |
| Commit | 31; 27; 28 | 23; 27; 26 |
| Conflicts | 3.1; 2.4; 2.3 | 1.3; 1.3; 1.4 |
| Tick | 2.5; 2.5; 2.7 | 1.6; 1.8; 1.8 |
| Blocking pool, memory checks and checkpoints | 1.9; 1.7; 1.6 | 1.3; 1.6; 1.4 |

The links now run on a request thread, so the first two rows count together: 168 µs became 112. That is 78% of the total, which is twice the cost model's. These short runs have almost no compaction or merges.

## Other work

These ran on two replicas of 2a13786e only. The figures are µs of CPU.

| Work | Three runs | With a 10% filter | Target |
|---|---|---|---|
| One search of 100 memories | 92; 99; 102 | 95; 101; 101 | 65: missed by 52% |
| 3,000 | 153; 170; 147 | 131; 131; 119 | 110: missed by 39% |
| 300,000 | 7,820; 8,036; 5,343 | 3,006; 4,501; 2,176 | 5,000: missed by 56% |
| A keyword search of 3,000 | 225; 213; 207 | | |
| 30,000 | 899; 776; 769 | | |
| A hybrid search of 3,000 | 251; 254; 262 | | |
| 30,000 | 1,406; 1,313; 1,373 | | |
| The rebuild of an index of 400,000, for each entry | 4.5; 3.8; 3.8 (2.0; 1.7; 1.7 s in all) | | |
| A list of 100 | 248; 174; 184 | | |
| A list of all 3,000 | 6,402; 17,061; 6,937 | | |
| A trace of 1,000 versions | 5,487; 5,051; 6,567 | | |
| A batch of 100 texts | 3,301; 3,174; 3,808 | | |
| A new connection and a search with a JSON vector | 374; 397; 392 | | |

```sh
recallstore-bench search-cost --regions 1 --sizes 100,3000,300000 --seconds 2 --verify-one-in 10
recallstore-bench rebuild --regions 1 --memories 400000 --rate 100 --warmup-seconds 1
recallstore-bench width --regions 1 --sizes 3000 --requests 100 --overwrites 1000
```

The targets of one search were set on a busy machine, and a sequential search [costs more on an idle one](main-job-cost.md). Release 0.4.0 did not run these here, so they show neither a gain nor a loss.

The keyword and hybrid rows are from one sequential HTTP/1.1 client, with texts of 20 Zipfian words, queries of 6 and the built-in embedding, and count only the replica that answered.
Their answers were to be compared between the two builds, so they were not verified.
