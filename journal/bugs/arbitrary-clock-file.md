# A start took any one of several `.clock` files

**Found by** a reviewer, which is a model, by reading.

**Symptom.** After one data directory was copied over another, the version clock could resume from the older reading, at every later start.

**Cause.** `Marker` read and renamed the first matching name of the directory listing, and left the others.

**Fix.** The clock takes the latest reading and the shortest running time. The markers of purges and of the scrub take the smallest value, which only repeats work. A write removes the duplicates.

**Cost.** A start parses every matching marker name instead of the first. With duplicates, a purge or a scrub can be repeated.

**Test.** `test_start_takes_the_latest_of_several_clock_files` in `tools/regressions/erasure/test_erasure_deadline.py`.
