# A delayed put of a 0.1.0 client undid a delete

**Found by** an independent tester, a model, on real processes.

**Symptom.** A put whose `Recall-Not-After` had passed got 200, and created a deleted memory again.

**Cause.** Release 0.2.0 replaced that header by timestamped keys, and ignored it.

**Fix.** A write with the header gets `invalid_request`.

**Cost.** Clients of 0.1.0 cannot write.

**Test.** `test_delayed_put_with_retired_header_does_not_undo_delete` in `tools/regressions/security/test_protocol_limits.py`.
