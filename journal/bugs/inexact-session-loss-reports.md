# A session missed its loss, or was told of it repeatedly

**Found by** independent testers, which are models, on real processes, and by simulator seed 15001982 of release 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| A session that kept writing got `session_write_lost` on every read. | The token of a concurrent put named the lost write again. | A token records its last 16 rollbacks, and each merge repeats them. |
| After all disks were replaced by old copies, a second loss was not reported. | The token's count of reported losses outlived their records. | The token also counts by origin. A start on an old disk has a new origin. |
| The Rust client missed the loss of one of seven concurrent writes. | It dropped a token that only a joined range covered, and a later token prevented that join. | It keeps such tokens, and sends them again when the header no longer covers them. |
| A restored cluster refused every call of a session that had used the old cluster after the restore. | The clients kept the token. | They report `invalid_token` once. Ignoring such a token would also hide a truncated one, or a new token key. |

**Cost.** A token has 2 more bytes, and about 12 for each origin after a loss.

**A report of another session's loss cannot be avoided** with tokens of bounded size, if no loss may be missed. The seed above shows this case.
Let two sessions share n writes of one origin in any of the 2^n ways. Once n exceeds the bits of a token, two ways give the first session the same token, although it wrote entry i in only one of them.
Now destroy all stored copies of entry i and of whatever names its writer. The replicas and the request are then equal in both histories, so they get one answer, which is a false report in one or a missed loss in the other.
Storing the writer in further places only makes the necessary damage larger.

**Tests.** `tools/regressions/sessions/test_session_loss_reports.py` and `test_session_continuity.py`, and the last two tests of `crates/client/tests/client/sessions.rs`.

**Independent review.** The argument for another session's loss holds for tokens of bounded size.
