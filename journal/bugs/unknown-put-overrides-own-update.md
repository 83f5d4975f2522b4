# A client's unknown put overrode its later update

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A put ended as unknown on a cut-off replica. The same client then updated the memory elsewhere, and after the heal the memory had the put's text.
- **Cause:** A put starts a generation, which beats every update of the previous one.
- **Fix:** Both clients remember the puts that ended in doubt, and repeat them with their original key and token before they update one of their ids. The update then belongs to the new generation.
- **Failed attempt:** The first fix also repeated deletes. A second tester, also a model, showed that this removed other clients' later updates. It also kept `Recall-Durability`, which blocked the id in a cut-off region.
- **Batches with a delete** are therefore not repeated. An update of an id that such a batch put fails instead, until the caller repeats the batch or replaces that id.
- **Cost:** Such an update takes one more write, and fails while that repeat fails. A client holds up to 64 MiB of requests for an hour. It cannot protect the update of another client, or any update from an unknown delete.
- **Test:** `test_unknown_put_does_not_override_a_later_update` in `clients/python/tests/test_partitions.py`, and `crates/client/tests/client/unresolved.rs`.
