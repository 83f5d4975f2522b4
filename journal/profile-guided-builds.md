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

## Thin LTO shortens the last step

The last step was only slow. Fat LTO optimizes the whole program again on one thread, and a sample of that thread showed LLVM's ordinary passes, of which no function had 4%. Thin LTO runs them on all cores.

| The script on 9cef42e3, both at the same time, at a load average of 65 to 290 | Fat LTO | Thin LTO |
|---|---:|---:|
| The instrumented build, minutes | 14.4 | 8.9 |
| The build with the profile | 33.3 | 9.4 |
| Its executable on an idle machine: µs per operation of three replicas at 10,000 a second, in simultaneous pairs | 134.0; 129.6; 114.1 | 133.1; 129.6; 114.7 |

The fat build ended 30 minutes later, so it met more of that load. The executables are equally fast, so the script now sets thin LTO.
On an idle machine with 32 cores, beside two other builds, the whole script took 14.5 minutes: 2.4 for the generator, 4.4 for the instrumented build, 1 for the training and 6.7 for the last build. A plain build took 8.8 there.

## The gain on an idle machine

Each cell is the change of CPU time against a plain build, in three rounds on an AMD EPYC Zen 3. The first column ran one build after the other on 33fa0334.
The second is [the release's timing](release-timing.md), whose profile came from an earlier commit; its last four rows ran both builds at the same time.

| Work | A fresh profile | An older profile |
|---|---|---|
| The main job, three replicas on ten cores, at four rates from 30,000 to 60,000 | -5 to -22%, median -14% | |
| The main job, at six sizes and rates | | +1 to -13%, median -6% |
| The same over HTTP/2 | | +4 to -17%, median -11% |
| One search of 100 memories | -16; -13; -13% | |
| Untrained: a scan of 300,000 | -11; +1; -1% | +16; +26; +1% |
| Untrained: a keyword search of 30,000 | +11; +24; -6% | -1; +22; -1% |
| Untrained: a hybrid search of 30,000 | +36; +22; -15% | +3; +4; +3% |
| Untrained: a rebuild | +33; +20; -13% | -3; +2; -8% |

**The main job saves about a tenth, and not the 13 to 22% of the overloaded machine.** Untrained work gains nothing. It may lose: the three simultaneous hybrid pairs agree on 3%, and the other rows are too noisy to exclude a loss of a fifth.
Both builds gave the same scores in every keyword and hybrid search.
