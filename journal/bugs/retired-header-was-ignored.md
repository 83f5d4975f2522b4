# A delayed put of a 0.1.0 client undid a delete

**Found by** an independent tester, a model, on real processes.

**Symptom.** A put whose `Recall-Not-After` had passed got 200, and created a deleted memory again.

**Cause.** Release 0.2.0 replaced that header by timestamped keys, and ignored it.

**Fix.** A write with the header gets `invalid_request`.

**Cost.** Clients of 0.1.0 cannot write.

**Open.** Release 0.2.0 hashed a timestamped key with its quotes, so later releases do not find that attempt. A second lookup would find it on an upgraded replica, and was not built. Nothing can make a replica of 0.2.0 find an attempt that 0.3.0 has stored.

**Test.** `test_delayed_put_with_retired_header_does_not_undo_delete` in `tools/regressions/test_protocol_limits.py`.
