# Two checks assumed that a run gives enough samples

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** A black-box run of 30 s through the Python client once had 917 successes, where the check needs 1,000. The test of write delays could raise `KeyError`.

**Cause.** The length of a run was a duration, and the requirement a count. The other test measured only acknowledged puts, although those with an unknown outcome raise the backlog too.

**Fix.** The load continues after the faults, for up to 30 s, until 1,000 requests and one of each kind have succeeded. The required share of successes is unchanged. The test of delays measures every put that was not refused.

**Cost.** On a slow machine, some of the counted successes follow the last fault.

**Test.** `python -m tools.blackbox run --faults compact --rate 100`, which had too few successes before, and `test_writes_are_delayed_before_index_backlog`.
