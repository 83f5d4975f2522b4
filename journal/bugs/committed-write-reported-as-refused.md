# A committed write was reported as refused

**Found by** an independent tester, which is a model, through the HTTP API and the commands.

**Symptom.** The repeat of a committed write got `rate_limited` or `overloaded`, with the outcome `refused`. `delete --filter` exited with 3, "nothing was written", after 10,000 deletes.

**Cause.** The rate limit and the reservation of memory precede the lookup of the idempotency key. The command passed on the error of its last request, and so did `import`.

**Fix.** Before either refusal leaves the replica, a keyed write is looked up by its headers alone. If an attempt is stored, the outcome is `unknown`.
Deferring the refusal until after the plan would have let a limited key have its bodies parsed and its filters run without a limit. The two commands exit with 1.

**Cost.** A refused write with a key costs one lookup of a row, unless it has `Recall-First-Attempt`.

**Test.** The last two tests of `tools/regressions/security/test_request_guards.py`, and `tools/regressions/commands/test_partial_commands.py`.
