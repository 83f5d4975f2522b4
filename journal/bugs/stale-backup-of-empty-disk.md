# A stale backup saved an empty disk

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** A wiped replica and a survivor were cut off from each other, and both answered the command. `backup create --allow-stale` exited with 0 and saved no memory.

**Cause.** The command ranked replicas only by their unreachable peers. Without `--allow-stale` a replica that is not ready refuses the backup, which hid that.

**Fix.** With `--allow-stale`, only the replicas with the most entries are asked. A first fix merely ranked them first, and a second tester showed that the command still fell back to the empty disk when the survivor refused. `export-deletions` shares the code. Ranking by readiness would not help, since neither replica is ready.

**Cost.** With that option, a cut-off replica with more entries now precedes a connected one. The command names the members that its source does not reach. If that replica refuses, the operator must choose another with `--replica`.

**Test.** `tools/regressions/backup/test_backup_source.py`.
