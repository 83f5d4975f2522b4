# `delete --filter` with a timestamped key failed in its second round

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** With 10,001 matches, the command failed after 10,000 deletes, and so did each repeat.

**Cause.** The second round sent the token of the first, which covers the key's timestamp.

**Fix.** With a key, each round sends the command's original token. A read merges the tokens of the rounds.

**Cost.** One more read for each further round.

**Test.** `tools/regressions/commands/test_filter_delete_command.py`.
