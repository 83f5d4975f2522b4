# Coarse codes for large assistants

## Problem

An exact search of 300,000 memories scans 118 MB of 8-bit codes from DRAM. The aim was 5 ms of CPU. `code-format.md` had found that block bounds exclude nothing,
and that replacing the codes by 4-bit planes helps large clustered assistants, but slows small and narrow ones.

## Design

The stored format stays. A cached chunk that has been scanned densely 8 to 16 times gets an additional 4-bit code for each vector, relative to the chunk's mean, as long as the cache is under 7/8 full.
It costs 200 B for each memory, and is derived from the 8-bit code, so it needs no log read. The proof of its bound is in `crates/vector/src/coarse.rs`.

A search ranks about 100 slots with the highest coarse bounds in the usual way, and then all slots whose coarse bound reaches the k-th exact score. Only that score excludes a slot,
so the design needs no lower bounds, and works with any filter. Views under about 13,000 memories, and chunks of which a filter selects under half, do not use it.

## What each part gains

Nanoseconds for each vector in the kernel with AVX-512 VNNI, from `measure_kernels`, in single runs on a busy machine.

| Scan | From the CPU cache | From DRAM |
|---|---:|---:|
| 8 bits | 9.3 | 16.4 |
| 4 bits, one vector after another | 6.2 | 9.4 |
| 4 bits, 16 vectors interleaved (chosen), in a busier run where 8 bits took 11.8 and 45.6 | 3.4 | 11.9 |

The portable kernel is slower with 4 bits than with 8, and NEON has no such kernel yet, so neither builds coarse codes.

Whole searches through HTTP, in ms of the replica's CPU, with LTO, at a load average of 140 to 200 on 32 cores. Each query went to both builds in turn, and all 360 answers of each row had the same ids and score bits.
The figures are the range of three medians of 100 queries.

| Vectors | Memories | 0.4.0 | Now |
|---|---:|---|---|
| 331 topics | 300,000 | 6.6 to 6.8 | 4.5 to 5.0 |
| 331 topics | 23,000 | 1.4 to 1.6 | 1.1 to 1.4 |
| Topics around a common centre | 170,000 | 4.7 to 5.8 | 3.1 to 3.2 |
| Independent | 300,000 | 7.5 to 8.1 | 7.2 to 7.7 |
| Independent around a common centre | 170,000 | 4.3 to 4.8 | 4.5 to 4.7 |

So clustered vectors gain 20 to 40%, and independent ones nothing. The searches that build the codes take up to 17 ms, against a maximum of 11 ms before.

## Wrong guesses

- The starting figure of 12 ms was taken for the cost of the scan. With LTO, 0.4.0 needs about 7 ms here. A build with `lto = "off"` and 16 codegen units does not inline the kernels' iterators, and scans at 40 ns for each vector, which is 12 ms. Whether that figure came from such a build was not checked.
- Centring was expected to rescue narrow vectors. It does if they have topics. Without any, the coarse error exceeds the spread of the scores, nearly all slots passed, and a search took 8.9 ms instead of 4.7.
  Each chunk now counts the scans in which over a fifth of its slots remain, and after two of them tries its codes only in every 33rd scan.

## What stands in the way

The coarse scan of 300,000 memories reads 60 MB, which takes about 3 ms at one core's DRAM bandwidth. Fewer bits exclude too little, and the codes that do not pay keep their memory until the view is evicted.
Huge pages for the codes were not tried.
