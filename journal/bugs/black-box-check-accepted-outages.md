# The black-box check accepted an outage, and any demand for `force`

- **Found by:** A reviewer, which is a model, by reading.
- **Symptom:** A cluster that refused everything during the faults could pass, and so could one that refused mode `unreachable` without a cause.
- **Cause:** The load continues after the faults until 1,000 requests have succeeded, and those successes counted as progress. The operator changed to mode `force` whenever a refusal asked for it.
- **Fix:** A quarter of the requests that end during the schedule must succeed too. A refusal that asks for `force` must name a member that was removed without a drain.
- **Limit:** The minimum of 1,000 still covers the whole history, because it measures the machine's speed. The history does not show which heartbeats the coordinator had received, so a needless refusal after an undrained removal passes.
- **Test:** `test_progress_requires_enough_verified_successes`, and the planted fault `require_force_after_a_drain`, in `tools/blackbox/tests/`.
