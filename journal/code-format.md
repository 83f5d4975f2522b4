# Shorter codes and block bounds

## Problem

A search scans 392 B per memory, and from DRAM that misses the CPU targets (see `index-layout.md`). A shorter code scans faster, but its
bound is looser, and each vector that it cannot exclude costs a log read: 5 to 24 µs of CPU if uncached (see `cold-reads.md`).

## Options

| Format | RAM per vector | Search |
|---|---|---|
| 8 bits (current) | 392 B | The product's kernel. |
| 4 + 4 | 400 B | Scans the high nibbles with an 8-bit query. Lower bounds of the best 20 give a threshold. Vectors that reach it get their low nibbles and the 8-bit bound. |
| 4 + 4, centred | 408 B | The same, on the component orthogonal to the assistant's centroid. |
| 5 bits, 4 bits | 248 B, 200 B | Only the high bits of the 8-bit code. |
| Blocks | 398 B, plus ids | K-means clusters of 64 on average, nearest first. A centroid and an angular radius can exclude a cluster. |

## Method

```sh
python -m tools.bench.embed_sentences experiments/code-format/real.fvecs --count 13100 --seed 1
cd experiments/code-format && cargo run --release -- real.fvecs 13000
```

Each search finds the top 10 at 384 dimensions, and is checked against brute force. There are 100 queries (10 at 1 million).
Searches rotate over copies of the index that total 600,000 vectors, so they read from DRAM. Times are thread CPU time and **exclude
the log reads**. Formats alternate over three rounds on a busy 2-core AMD EPYC (Zen 5) machine with AVX-512 VNNI.
Its load changed the speed up to twofold between rows, so compare times only within a row.

- **Wide** vectors are independent and nearly Gaussian. **Narrow** ones share a centre, for a mean cosine of 0.8.
- **Topics** has 257 centres that explain 45% of the variance, much as in the load generator.
- **Templates** and **prose** are `all-MiniLM-L6-v2` embeddings, of the script's generated sentences and of sentences from Python
  docstrings. No real narrow model was measured.

## Results

Median (and worst) microseconds per search:

| Data | Vectors | 8 bits | 4 + 4 | Centred | 5 bits | 4 bits | Blocks |
|---|---|---|---|---|---|---|---|
| Prose | 133 | 10 (14) | 20 (21) | 18 (20) | 10 (13) | 9 (9) | 16 (17) |
| Prose | 3,000 | 88 (89) | 56 (57) | 56 (64) | 52 (58) | 50 (56) | 128 (133) |
| Templates | 3,000 | 59 (68) | 37 (40) | 41 (41) | 35 (37) | 31 (38) | 87 (97) |
| Templates | 13,000 | 386 (428) | 219 (219) | 236 (245) | 193 (200) | 158 (185) | 474 (541) |
| Topics | 3,000 | 74 (85) | 39 (43) | 45 (50) | 44 (45) | 36 (38) | 112 (120) |
| Topics | 30,000 | 621 (683) | 401 (404) | 446 (634) | 454 (484) | 408 (410) | 1,451 (1,685) |
| Wide | 3,000 | 73 (82) | 101 (103) | 111 (114) | 60 (90) | 126 (147) | 92 (107) |
| Wide | 30,000 | 533 (598) | 735 (972) | 718 (890) | 425 (447) | 977 (997) | 952 (968) |
| Narrow | 3,000 | 56 (59) | 102 (108) | 86 (103) | 214 (222) | 218 (219) | 93 (95) |
| Narrow | 30,000 | 719 (738) | 1,107 (1,167) | 772 (849) | 2,773 (3,118) | 2,797 (2,801) | 1,071 (1,096) |
| Narrow topics | 30,000 | 965 (1,130) | 1,575 (2,282) | 563 (646) | 602 (741) | 1,922 (2,329) | 1,904 (1,956) |

Milliseconds for 1 million vectors, where blocks were not built because the clustering is quadratic:

| Data | 8 bits | 4 + 4 | Centred | 5 bits | 4 bits |
|---|---|---|---|---|---|
| Topics | 34 (49) | 20 (24) | 21 (25) | 25 (30) | 20 (20) |
| Wide | 19 (22) | 22 (23) | 22 (25) | 13 (14) | 31 (33) |
| Narrow | 23 (29) | 47 (53) | 27 (29) | 210 (243) | 303 (495) |

Bytes scanned per vector / log reads per search:

| Data | Vectors | 8 bits | 4 + 4 | Centred | 5 bits | 4 bits | Blocks |
|---|---|---|---|---|---|---|---|
| Prose | 133 | 392 / 11 | 285 / 11 | 284 / 11 | 248 / 25 | 200 / 52 | 401 / 11 |
| Prose | 3,000 | 392 / 11 | 207 / 11 | 213 / 11 | 248 / 29 | 200 / 88 | 398 / 11 |
| Templates | 3,000 | 392 / 11 | 203 / 11 | 210 / 11 | 248 / 23 | 200 / 45 | 398 / 11 |
| Templates | 13,000 | 392 / 11 | 201 / 11 | 209 / 11 | 248 / 30 | 200 / 69 | 366 / 11 |
| Topics | 3,000 | 392 / 10 | 201 / 10 | 209 / 10 | 248 / 11 | 200 / 11 | 398 / 10 |
| Topics | 30,000 | 392 / 14 | 201 / 14 | 209 / 14 | 248 / 88 | 200 / 115 | 398 / 14 |
| Topics | 1 million | 392 / 18 | 201 / 18 | 209 / 19 | 248 / 895 | 200 / 3,314 | |
| Wide | 3,000 | 392 / 15 | 318 / 15 | 326 / 15 | 248 / 290 | 200 / 1,474 | 398 / 15 |
| Wide | 30,000 | 392 / 17 | 276 / 17 | 282 / 17 | 248 / 724 | 200 / 7,553 | 398 / 17 |
| Wide | 1 million | 392 / 17 | 233 / 17 | 240 / 17 | 248 / 2,329 | 200 / 68,904 | |
| Narrow | 3,000 | 392 / 31 | 400 / 31 | 312 / 15 | 248 / 2,874 | 200 / 3,000 | 398 / 31 |
| Narrow | 30,000 | 392 / 40 | 400 / 40 | 271 / 15 | 248 / 25,919 | 200 / 30,000 | 398 / 40 |
| Narrow | 1 million | 392 / 57 | 400 / 57 | 236 / 19 | 248 / 608,437 | 200 / 999,868 | |
| Narrow topics | 30,000 | 392 / 23 | 355 / 23 | 209 / 14 | 248 / 117 | 200 / 9,723 | 398 / 23 |

## Wrong guesses

- Split planes were expected to win whenever they scan fewer bytes. On 30,000 wide vectors they scan 30% fewer and take 38% longer,
  because 38% of the vectors need a second, scattered pass. That pass rebuilds each 8-bit code in a buffer. A fused kernel that refines
  each chunk while it is in the CPU cache should reduce the loss, and was not built.
- Independent Gaussians were taken as a model of real embeddings. They are a much harder case: a real top 10 lies far above the other
  scores, so only 0.5 to 4% of 3,000 or more MiniLM vectors need the low plane.
- Block bounds were expected to work on clustered data. They saved 7% of the bytes at best. In the topics data a cluster's radius is
  about 48°, other clusters are 90° away, and the tenth hit is 60° away, so the triangle inequality excludes nothing.

## Decision

The product keeps 8-bit codes.

- Codes of only 4 or 5 bits at least double the log reads on real embeddings, and read most of the log on narrow ones.
- Split planes save 35 to 47% on real and clustered vectors from 3,000 upwards, with the same log reads. But they double the time at the
  mean assistant size of 133, and add 54 to 105% on narrow vectors, and clients choose the model.
- If large assistants come to dominate a profile, use centred split planes for views above a few thousand memories. Centring keeps the
  gain on narrow topics (42%), and cuts the log reads of narrow vectors by 40 to 67%. It makes a code depend on the assistant's other
  vectors, so building one needs the full vector from the log.

Large cached assistants later got centred 4-bit codes beside these (`coarse-codes.md`).
