# The baseline

Commit `9cbdb1f5b517be73bf0448a820827c7607d3b487` is the first that ran the main job end to end with no wrong answer. Later versions
are timed against it: build its binary, and pass that to today's load generator with `--binary`. The generator then warns that it cannot read the older
status, and does not wait for that replica to converge. Its parent-but-one failed one run
in three at 40,000 operations a second (see `retries-and-clocks.md`). It has the demo and test scripts but no README yet, and it
does not pass the formatters and linters; the commits that fixed this also contain speed work, so they could not serve as a baseline.

Measured on a 32-core AMD EPYC (Zen 5) virtual machine on a shared host, with all replicas on one ext4 disk, real fsync,
default settings, 200,000 memories and no RAM limit. One run each.

| Run | Correct operations/s per core | Search p50 / p99 (ms) | Write p50 / p99 (ms) | Answers verified, wrong |
|---|---|---|---|---|
| 3 x 2, 10,000/s for 10 s, 40,000 all-MiniLM-L6-v2 vectors of generated sentences | 1,710 | 0.63 / 2.2 | 4.4 / 10.9 | 78,017, 0 |
| 3 x 4, 40,000/s for 8 s, synthetic clustered vectors | 2,764 | 0.85 / 23.4 | 7.0 / 36.6 | 70,387 (one in four), 0 |

```sh
python -m tools.bench.embed_sentences real.fvecs --count 40000
recallstore-bench run --vectors real.fvecs --rate 10000 --seconds 10 --warmup-seconds 1
recallstore-bench run --replicas-per-region 4 --rate 40000 --seconds 8 --warmup-seconds 2 --verify-one-in 4
```
