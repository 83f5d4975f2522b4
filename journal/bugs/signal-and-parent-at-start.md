# A starting replica ignored SIGTERM, and needed its parent directory

**Found by** an independent reviewer, which is a model, by reading release 0.3.0.

**Symptom.** As PID 1, a replica ignored SIGTERM until it listened. Below a directory with mode 0100, it did not start.

**Cause.** The handler was installed after the recovery, and the kernel has no default action for PID 1. The start opened the parent to sync the entry of the data directory.

**Fix.** A thread handles signals from the start, and exits the process while nothing is served. Without access to the parent, the start syncs the file system.

**Cost.** One idle thread.

**Test.** `tools/regressions/membership/test_process_start.py`.
