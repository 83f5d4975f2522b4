# Two operator's procedures did not work as written

- **Found by:** An independent tester, which is a model, on real processes.
- **Symptom:** The first step of the runbook for a removed replica exited with status 1. The token key had no procedure for its replacement, after which a repeated `keys create` got 409.
- **Cause:** `cluster remove` takes the replica's URL out of the cluster directory, so the command does not send that directory's key to it. The secret of a created key is derived from the token key and the caller's key.
- **Fix:** The runbook passes the key. `docs/security.md` has the procedure, and says what to do instead of that repeat.
- **Cost:** None, because the product is unchanged.
- **Test:** None in the repository. The tester ran the corrected runbook.
