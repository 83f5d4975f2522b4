# A compacted version whose successor was lost blocked its assistant for good

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** After a region was lost during a heal, or an entry together with its row, searches got `catching_up`, backups and audits failed, and replicas answered differently.

**Cause.** Nothing replaced a bare winner whose superseder would never arrive.

**Fix.** A replica scans its rows after its start and after it has received a bare entry. It declares a bare winner lost if that remains when it holds all that the members reported in a later round, during which no process changed or was salvaging. A member with the whole entry recovers it. The unknown superseder may be a removal, so that recovery refuses the assistant's reads until the loss is accepted.

**Still open.** If one replica has replaced the previous version by a skip, it has no row to find, and replicas differ. The simulator showed this, and `last_copy.rs` still avoids it. No fix was built: for a loss without a name, it needs a comparison of all members' rows.

**Cost.** One scan of the rows after each start, and after each catch-up that includes compacted entries.

**Test.** `tools/regressions/repair/test_lost_successor.py`, whose last test is expected to fail.
