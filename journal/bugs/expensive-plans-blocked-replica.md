# Expensive plans blocked a replica and exceeded its memory

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** Twelve patches of 3.3 MB of metadata blocked an event loop for 5 s. A batch of 999 patches stopped all commits for 2 s when one of its memories changed. Eight batches of 50 KB took 850 MiB.

**Cause.** The thread of a plan was chosen by the number of operations alone. The commit thread repeated every outdated plan. A memory was charged when it was read, but not for each update that copied it into the frame.

**Fix.** A plan counts the text, metadata and field revisions that it processes, and charges each copy before it is made. Beyond 128 KiB it leaves the event loop, as does a get that merges as much.
One commit repeats 2 MiB of such plans. It accepts a further one if none of its keys has a new row, so that flushes cannot starve it, and otherwise returns it to its request.

**Cost.** A large write gets `overloaded` after four outdated plans, so it cannot commit while other clients keep changing over 2 MiB of its memories. Waiting would need to hold back the entries of peers.

**Test.** The two tests about plans in `tools/regressions/resources/test_request_cpu_time.py`, and `test_concurrent_batches_of_large_updates_stay_within_request_pool` in `test_memory_bounds.py`.
