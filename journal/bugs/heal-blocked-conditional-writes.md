# A heal blocked the updates that had worked during the partition

- **Found by:** An independent tester, which is a model, before release 0.5.0.
- **Symptom:** After a heal, an `If-Match` update of a memory that was written during the partition got `behind_token` until the backlog before it had crossed the link. That affects every assistant whose arbiter is on the other side, and every update of a text needs an ETag. It breaks W4 and E3.
- **Cause:** A sender used an arbiter as soon as their link was up. The arbiter lacked the version, and may report a mismatch only once it holds what the sender did.
- **Fix:** An arbiter refuses with `catching_up` while it lacks what the sender held when they connected. The sender then tries the next member, so each side keeps its own arbiter until its backlog has arrived.
- **Rejected:** Falling back only after `behind_token`. Two clients of one side could then use different arbiters for the same version, and both succeed. Each update would also wait 500 ms for each member of the other side.
- **Cost:** The two sides can both accept an ETag for as long as the backlog lasts. Meanwhile an update takes one round trip for each refusing member.
- **What remains:** A link that never broke but is slower than the writes still causes `behind_token`. With 500 KB/s and over 18 MB of backlog, 4 of 8 updates with a remote arbiter were refused. The alternative is to lose updates on a connected cluster, so the guarantees list this refusal.
- **Test:** `test_updates_with_an_etag_do_not_wait_for_the_backlog_of_a_heal` in `tools/regressions/shards/test_shard_faults.py`.
