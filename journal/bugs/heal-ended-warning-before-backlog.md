# A heal ended the warning before its backlog had arrived

**Found by** an independent tester, a model, on real processes.

**How it showed.** During the replay after a heal, `delete --filter`, `export` and LangChain's `delete` missed the other region's memories, and reported a plain success.

**Cause.** They rely on `unreached_replicas`, which omitted a member as soon as its link was up.

**Fix.** The field names a member until the response's watermark has all that the member held when the link opened. A fix in each client was rejected, because the API's own users had the same gap.

**Cost.** The warning lasts for the replay, and LangChain's `delete` returns `False` meanwhile.

**Test.** `test_commands_warn_until_the_backlog_of_a_heal_has_arrived` in `tools/regressions/membership/test_readiness.py`.
