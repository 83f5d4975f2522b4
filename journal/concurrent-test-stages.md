# Running the test stages concurrently

## Problem

`scripts/test` took 27 minutes on 32 cores, and 44 to 48 on a slower machine, because it ran its stages in turn with worker counts chosen for two cores.
The Python tests took 23 of the 27 minutes, and mostly wait for real clusters.

## Options

| Option | Result |
|---|---|
| One pytest session for all Python tests | Not built. The regressions are scheduled one test at a time, since their durations differ a hundredfold, while the clients' tests share a cluster in each worker and prefer long runs of neighbors. |
| The Rust tests beside the Python stages | Not built. The simulator's seeds use every core, and the scenarios on real processes have timeouts of seconds. |
| Build and lint, then the Rust tests, then four Python stages at once | Chosen. The regressions get a third of the cores as workers, and the other Python tests a fifth. |

The four black-box runs stay in sequence inside their stage, because together they take no longer than the regressions.
Clippy has its own target directory, since cargo would otherwise make it wait for the build.

With the dependencies already compiled, whole runs took 592 s and 746 s on a machine whose load average from other work was between 100 and 300. With little other work, one took 433 s.

## What concurrency and load exposed

- The Python harness never released a port, and has 5,120. A cluster now releases its ports when it ends.
- The harness probed a range by binding it before it took the lock, so a probe could occupy the port of a replica that another worker was starting. This was found by reading. The lock now comes first.
- The loss tests waited for equal watermarks after a repair. Those are also equal before the repair, when the replica correctly refuses reads, and under load one run saw that. They now wait until the replica serves.
- The first version of the script stopped after a failed Rust test, which hid three Python failures until the next run. Now only a failed build or lint ends a run early.

`scripts/generate-fixture` had also stopped working unnoticed: it waited for a trace field whose meaning release 0.4.0 had changed, so that release had no fixture. The fixture of format 4 now comes from its binary.
