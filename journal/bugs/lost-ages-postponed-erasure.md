# A corrupt `ages` file postponed erasures

**Found by** a reviewer, which is a model, by reading.

**Symptom.** A start with a corrupt or missing `log/ages` set all ages to zero, so deleted content could outlast the erasure deadline.

**Cause.** The checkpoints had one copy, and the fallback was safe only for the history retention.

**Fix.** A second copy keeps both the retention and the deadline. If both are lost, the ages [start again](lost-ages-shorten-retention.md), within a limit that keeps the deadline.

**Cost.** Two more syncs every 2 s.

**Test.** `test_corrupt_ages_files_do_not_postpone_erasure` in `tools/regressions/erasure/test_erasure_deadline.py`.
