# The two test harnesses could take each other's ports

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** A stopped replica could find its port taken when it started again, if Rust and Python tests ran at once.

**Cause.** The port ranges of the harnesses overlapped, and each locked its ports in a way that the other did not see.

**Fix.** The ranges are disjoint.

**Cost.** None.

**Test.** None. The ranges are constants in `tools/testkit/src/ports.rs` and `tools/harness/cluster.py`.
