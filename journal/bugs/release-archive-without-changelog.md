# The release archive lacked the upgrade steps

**Found by** an independent reviewer, which is a model.

**Symptom.** The runbook for an upgrade starts with a link to the changelog, which the archive did not contain.

**Cause.** `scripts/build-release` did not copy that file.

**Fix.** It now does, at no cost.

**Test.** `tools/regressions/commands/test_release_archive.py`.
