# The check of the planted bugs corrupted its own tree

- **Found by:** a developer, in a full run of `scripts/check-planted-bugs`.
- **Symptom:** 64 of 88 planted bugs were caught. 23 did not compile, and `compaction-awaits-stale-peer` was missed. The dry run in CI had passed.
- **Cause:** `patch` ignores up to two lines of context by default, and the patches have one. `loss-from-old-reports` therefore applied to a function that had changed, and its reversal inserted a line into another function. Every later patch of that job met a tree that did not compile. The missed bug removed one of two conditions that each exempt a peer with a full disk.
- **Fix:** patches apply without fuzz, so the dry run rejects one whose context has changed. Nine patches are refreshed, and the missed one removes both conditions.
- **Second run:** it missed `omitted-write-not-awaited`. With that bug, the replica of its scenario now answers `repairing` and no longer gives a wrong answer, because a second guard covers corruption. The patch names the neighboring scenario instead, in which the bug declares a held write lost (S7).
- **Cost:** more changes of the product need a refreshed patch.
- **Test:** `scripts/check-planted-bugs --dry-run`, which rejects those nine patches in their previous form.
