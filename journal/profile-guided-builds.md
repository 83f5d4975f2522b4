# Profile-guided builds

## Problem

The request threads take 118 of 184 µs per operation on separate machines, and no function of ours has 2% of them. [The read path](read-path.md) and [the framed protocol](framed-protocol.md) both ended with the guess that each request runs with cold caches.
If that is so, only a change that affects all code at once can help: of the memory's pages, or of the code's layout.

## Method

Release builds of c88518b9 with LTO ran at the same time, each with three replicas, on a 32-core virtual machine with a load average of 55 to 120. The figures are µs per operation.

```sh
recallstore-bench run --binary BINARY --replicas-per-region 1 --memories 200000 --rate 8000 --seconds 15 --warmup-seconds 8 --threads 2 --seed 7
```

| Option | Without it | With it | Kept |
|---|---|---|---|
| Huge pages for the heap (`thp:always,metadata_thp:always`) | 137; 139; 145 | 146; 143; 151 | no |
| Freed pages are returned after 30 s instead of 2 | 137; 139; 145 | 138; 142; 151 | no |
| Profile-guided optimization, at 6,000 a second with 100,000 memories | 183; 139; 164 | 143; 110; 132 | yes |
| The same at 5,000 with 60,000, on tmpfs | 160; 153 | 128; 121 | |
| The same at 4,000, under `perf` | 195 | 170 | |

The machine did not sustain the rates of the last three rows, so they only showed that a quiet measurement was worth its time. The training run had another seed, six replicas and other sizes.
In the last pair, the samples in our own code fell by 23% in the request threads, by 25% in the peer thread and by 13% in the commit thread. No single function explains that, so it cannot be had by a few `#[inline]` attributes.

**Wrong guess: this gains 4%.** [An earlier trial](main-job-cost.md) measured that with HTTP/2 and a stale profile, and it was not repeated for three releases.

## How users get it

| Option | Verdict |
|---|---|
| A script that builds twice and trains in between | Chosen. The profile always fits the code, the compiler and the platform. |
| A profile in the repository, which `cargo build --release` uses | Rejected by reasoning. A profile names functions by their mangled symbols, which change with any dependency, feature set or target, and the gain would then vanish silently. Cargo also has no way to pass a path inside the workspace to the compilation of a dependency, short of wrapping rustc. |

The script merges with `--sparse`. Otherwise code that the training did not run is marked cold and optimized for size, which would include the vector kernels of other processors.

## What failed

- The first two training runs wrote no usable profile, because the harnesses end replicas with SIGKILL. LLVM's continuous mode survives that, but omits the value profiles, and `llvm-profdata` then rejects the files as truncated. The script uses `cluster up`, whose replicas exit normally.

## The first run of the whole script

`scripts/build-with-profile` ran on 2a13786e on an idle 32-core machine, with `llvm-profdata` 22.1 from conda-forge. Two other release builds ran beside it at a lower priority, for the first 6 and 12 minutes.

| Step | Result |
|---|---|
| The generator's debug build | 92 s |
| The instrumented build | 521 s |
| The training | Both protocols sustained 3,000 operations a second, and none of 1,254 verified answers was wrong. |
| The merge | It succeeded. |
| The build with the profile | **Stopped after about 12 minutes,** in the last crate, which includes LTO. It had printed no warning or error. |

The measurement allowed the script 24 minutes, on the wrong guess that it needs 20 and that the second build is no slower than the first. Whether that build was about to finish is unknown.

So **the script has not yet produced an executable, and the gain has no quiet measurement.** The only evidence remains the six pairs above, which saved 13 to 22% on an overloaded machine.
It is also unknown whether untrained work, such as keyword searches, large scans and rebuilds, gets slower. [The plain build's figures](main-job-after-profiles.md) and their commands are ready for that comparison; build the executable first, without a timeout.
