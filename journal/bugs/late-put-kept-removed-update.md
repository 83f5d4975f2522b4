# A repeated put kept an update of a removed memory

**Found by** an independent tester, a model, on real processes. The fix for late puts had caused it.

**Symptom.** A session erased a memory and put it again. A cut-off region updated the old version, and then took a repeat of the put. After the heal the memory had the text of that update.

**Cause.** A late put keeps the later updates of the version that is live on its replica.

**Fix.** Such a put builds on the held state, so it waits for its token as an update does.

**Cost.** It can get `behind_token` in a cut-off region, which still takes a put with a new key.

**Another session's removal.** The replica cannot know of another session's removal. Its state and the request are equal with and without one, so it gives one answer in both histories.

- If it undoes the update, it breaks T2 in the history without the removal, which is the common one.
- If it keeps the update, it breaks C3 in the other. It cannot repair that at the heal, because an erasure must remove the put's replaced text meanwhile (E2).
- If it refuses until all members are reached, a cut-off region refuses a valid put for the whole partition (W4). That put is the ordinary retry of a client that has failed over to this region. The client may not take a new key, and its later updates of that id fail with it.

Release 0.4.0 kept the update. The replica now takes the third way, because a refusal that ends with the partition is better than erased text that stays. It is narrower than feared: [one unreachable member refuses nothing](late-filter-delete-selected-stale-matches.md), and only a repeat that meets a later update of its own memory is refused.

**Test.** `tools/regressions/writes/test_late_attempts.py`.
