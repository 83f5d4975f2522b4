# A client's unknown put overrode its later update

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A put ended as unknown on a cut-off replica. The same client then updated the memory elsewhere, and after the heal the memory had the put's text.
- **Cause:** A put starts a generation, which beats every update of the previous one.
- **Fix:** Both clients remember the puts that ended in doubt, and repeat them with their original key and token before they update one of their ids. The update then belongs to the new generation.
- **Failed attempt:** The first fix also repeated deletes. A second tester, also a model, showed that this removed other clients' later updates. It also kept `Recall-Durability`, which blocked the id in a cut-off region.
- **Batches with a delete** are therefore not repeated. An update of an id that such a batch put fails instead, until the caller repeats the batch or replaces that id.
- **Cost:** Such an update takes one more write, and fails while that repeat fails. A client holds up to 64 MiB of requests for an hour. It cannot protect the update of another session, or any update from an unknown delete.
- **Second fix:** A session that another process continued from its token had no such record. An exported token now has an unsigned part with the time of each unknown put and a hash of its id. A replica whose generation of that id is earlier fetches the entries of all members before an update, and refuses it while one is unreachable. The put may have only one copy, so no member can be left out.
- **Rejected for it:** Carrying the request, which can have megabytes and is user content. Letting the second client refuse such updates by itself, which would last for an hour if the put was never stored. Sending the part with the first client's own requests: one large unknown batch would then cost every update of that assistant a round trip, although that client can repeat the put.
- **Limits of it:** A token names 32 puts for an hour. An attempt that is still in transit during the wait was not found, which is [fixed](put-in-transit-undid-update.md).
- **Test:** `test_unknown_put_does_not_override_a_later_update` in `clients/python/tests/test_partitions.py`, the last test of `tools/regressions/sessions/test_unresolved_puts.py`, and `crates/client/tests/client/unresolved.rs`.
