# Commands failed for a wrong reason

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** One line without an embedding made `import --overwrite --skip-invalid` import nothing and blame another line. After a lost write, the CLI advised a token that it did not print. Four commands failed obscurely behind a round-robin proxy.

**Cause.** The import treated the refusal of a batch as a failed request. The token was only in another field of the response. The commands assume that a URL is one replica.

**Fix.** The import halves a batch that gets `embedding_mismatch` until it has the line. The message includes the token. The errors of those commands name a load balancer as a possible cause, and `audit --cluster` accepts no report that is older than its audit.

**Cost.** Up to two requests for each line of a batch in which all lines are refused.

**Test.** `tools/regressions/commands/test_command_errors.py`, and `test_skip_invalid_imports_other_lines_beside_missing_embedding` in `test_import_lines.py`.
