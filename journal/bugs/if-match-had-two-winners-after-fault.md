# `If-Match` had two winners after a crash, a restart or a heal

- **Found by:** A review of the arbiter's design by a model, and then on real processes.
- **Symptom:** Two writes with one ETag both succeeded while members were killed in turn, or while a heal's backlog crossed. Such a write also got `behind_token` over a slow link, and 504 at the start of a partition.
- **Cause:** One member compared the ETags. Its successor lacked its last writes, and it needed the sender's log before it could compare.
- **Fix:** The receiver [locks the memories on all linked members](../conditional-writes.md), and asks them for later versions.
- **Cost:** One request to each member for each such write.
- **Test:** The four tests of `tools/regressions/writes/test_conditional_writes.py`, which all failed before.
