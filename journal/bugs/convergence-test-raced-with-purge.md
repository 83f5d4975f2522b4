# A convergence test raced with the first purge

**Found by** the test suite, after an independent reviewer, which is a model, had predicted such races.

**Symptom.** Two replicas had equal audits at sequence 60, but one then answered a search with entries up to sequence 76.

**Cause.** A new disk purges at once. Its merging updates were committed between the audit and the searches of `assert_converged`, which then compared answers at different watermarks.

**Fix.** The function repeats its requests until no watermark changes during them, and then compares as before. Every audit must still be clean.
Not purging a new disk would hide the race only in short tests, since a purge may run at any time.

**Cost.** One more status request for each replica.

**Test.** `simultaneous_updates_on_a_healthy_cluster_both_survive`, which failed once.
