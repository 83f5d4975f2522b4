"""The twelve-machine and steady-state benchmarks. README.md describes them."""
