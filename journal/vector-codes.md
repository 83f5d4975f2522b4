# Vector codes and their bound

## Problem

Search is exact, but the full vectors are in the log, where a read may go to disk. A scan over compact codes must therefore give a proven
upper bound on each score, tight enough that a top 10 needs few exact scores ("rescores"). A code is computed once per entry on every
replica, with no per-assistant state, which rules out centring and trained codebooks.

## Decision

- Rotate the vector by a fixed transform (sign flips, then 8-point Hadamard transforms), scale its largest component to 127, and round.
  Store two f32 beside the code: its reciprocal norm and its relative error `s`.
- Quantize the query in the same way to 16 bits.
- With `A` the cosine of the two codes, the bound is about `A + s * sqrt(1 - A²)`. The proof is in `crates/vector/src/bound.rs`.
- Write the float code once, lane by lane, and compile it for each instruction set. Only the integer dot product and the prefetch are
  specific to a kernel, so codes, bounds and scores have the same bits everywhere.

All figures are for 384 dimensions, from `cargo run --release -p recallstore-vector --example measure_kernels`.

## What each part gains

Rescores for a top 10, best bound first, mean of 100 queries. Each row removes one part from the chosen design.
A pair of figures is for 10,000 / 100,000 vectors.

| Variant | Wide | Narrow | Narrow with an outlier | MiniLM | E5 |
|---|---|---|---|---|---|
| Chosen | 16 / 18 | 30 / 36 | 67 / 98 | 11.3 | 14.6 |
| 8-bit query, with no second pass | 25 / 32 | 145 / 263 | 789 / 2,217 | 13.2 | 30.0 |
| Plain Cauchy-Schwarz bound, `A + s` | 16 / 18 | 57 / 83 | 202 / 399 | 11.5 | 20.6 |
| No rotation | 16 / 18 | 29 / 34 | 525 / 1,250 | 11.3 | 14.7 |

Wide vectors are independent Gaussians. Narrow ones share a centre, for a mean cosine of 0.8. The outlier is one component of 0.7 in that
centre. MiniLM (`all-MiniLM-L6-v2`, mean cosine 0.08) and E5 (`e5-small-v2`, mean cosine 0.77) are real embeddings of 10,000 English
sentences taken from Python source files. Each variant is a one-line change: the limit in `quantize_query`, the last line of
`scan_slots`, and the stage count in `rotate_block`.

## Time

Nanoseconds per vector on one core. Each run reports its best of 15 rounds.

| Kernel | Encode | New query | Exact score | Scan 3,000 | Scan 30,000 | Scan 1 million | Scan 10% of 1 million |
|---|---|---|---|---|---|---|---|
| AVX-512 VNNI, machine A, one quiet run | 104 | 157 | 58 | 7.6 | 7.8 | 15.0 | 33 |
| The same, six runs beside builds | 109-274 | 159-372 | 56-98 | 7.4-10.8 | 8.8-15.0 | 19-34 | 53-78 |
| AVX2, machine A, one quiet run | 177 | 287 | 87 | 9.1 | 9.5 | 14.0 | 40 |
| Portable, machine A, one quiet run | 497 | 604 | 182 | 49 | 49 | 48 | 258 |
| AVX2, machine B, six runs | 235-377 | 286-509 | 107-128 | 10.6-14.1 | 10.6-16.1 | 22.5-24.7 | 60-85 |
| The same without prefetch | 236-442 | 287-486 | 108-126 | 9.6-12.4 | 10.5-22.4 | 22.4-24.8 | 89-123 |

Machine A is a 2-core AMD EPYC (Zen 5) VM, where the example was built in the dev profile, which fully optimizes this crate.
Machine B is a 32-core AMD EPYC machine on which the AVX-512 kernel is not available.

The scan from DRAM misses the roofline of 13 ns by 1 to 2 ns at best, and by more on a busy host. Both SIMD kernels take about the same
time there, so only shorter codes will improve it much. The prefetch saves a third of a selected scan and nothing in a dense one.

NEON passes the same tests and golden values under `qemu-aarch64`, built with Rust 1.94. Its speed is unmeasured.

## Wrong guesses and failures

- The plan was an 8-bit query for the scan and a second pass with the unquantized query before each log read. A 16-bit query already scans
  faster than DRAM delivers, and its error is 1/258 of the code's, so the second pass was dropped. An 8-bit kernel (`vpdpbusd`) was not
  built. It might be faster from cache.
- The rotation was expected to help on real narrow embeddings. It gains nothing on either model tested. It stays because clients choose
  the model, one outlier dimension costs 8 to 13 times the log reads without it, and its cost was within the noise on machine B.
  Mixing more than 8 components would close the remaining gap (98 against 36), but needs SIMD shuffles.
- The first NEON kernel did not compile, which no x86 build shows. Cross-compile after changing it.
- The embedder first treated Korean as space-separated words. Particles attach to the noun, so a shared noun raised the score by only 0.09.
  Hangul now gets unigrams and bigrams, as Han and kana do.
- Unicode case folding took 7 µs for a Russian sentence, against 0.6 µs for an English one. With a table of folded letters both take
  0.7 to 1.0 µs. The embedder does not normalize Unicode, so composed and decomposed accents differ.

## The built-in embedder: four hashes per feature

For "which seat", the text "Note 0" scores 0.509 and "Prefers a window seat" 0.354, probably through a collision of word hashes. Adding each
feature to four components was tried. It trades rare large errors for constant noise: the margin of the Arabic test pair fell to 0.04, below
the required 0.1. The change was reverted, and its effect on the first example was not measured.
