# A repeated put kept an update of a removed memory

**Found by** an independent tester, a model, on real processes. The fix for late puts had caused it.

**Symptom.** A session erased a memory and put it again. A cut-off region updated the old version, and then took a repeat of the put. After the heal the memory had the text of that update.

**Cause.** A late put keeps the later updates of the version that is live on its replica.

**Fix.** Such a put builds on the held state, so it waits for its token as an update does.

**Cost.** It can get `behind_token` in a cut-off region, which still takes a put with a new key.

**Open.** The replica cannot know of another session's removal. Its state and the request are equal with and without one, so it must keep the update in both histories, undo it in both, or refuse every such repeat during a partition.
Keeping it gives the result of the three writes in the order of their times.

**Test.** `tools/regressions/test_late_attempts.py`.
