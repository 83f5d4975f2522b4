# A later update exposed half of a batch

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** One replica wrote two memories in a batch, and another patched the first. In another region, 14 of 1,693 lists showed the new text of the first with the old text of the second.

**Cause.** An update stores the whole state that it read, and origins are applied independently.

**Fix.** Each snapshot lists the missing parents of its updates by assistant. Gets, traces, lists, searches and exports of that assistant wait for them, until all members report that they lack them.
Holding the update back was rejected, because it would hold all later writes of its origin too.

**Cost.** Those reads get `catching_up` during a replay or a partition that separates the two entries. The list takes RAM for each such assistant meanwhile.

**Second fix.** The first one forgot the list at a restart, and counted only an update's first parent while a member was unreachable. A flush now saves the list, and a start adds the parents of the unflushed entries, which it reads once more for that.
A separator follows the parents that an update has read. The others are known only to its session, and waiting for those would stop reads after every failover into a cut-off region.

**Limit.** Updates of 0.3.0 lack the separator, and a corrupt `log/parents` counts as empty.

**Test.** `tools/regressions/writes/test_batch_visibility.py`. The simulator's W3 checker now requires the parents of served updates.
