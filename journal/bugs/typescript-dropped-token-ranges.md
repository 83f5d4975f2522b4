# The TypeScript client dropped the ranges of a long token

- **Found by:** Reading [the range parts](../concurrent-session-token.md) against each client, and then losing a write on real processes. With the same token, plain HTTP got `session_write_lost`, and the TypeScript client got `null`.
- **Symptom:** A session that continued a Rust token of over 6,000 bytes was not told of a lost write. A burst over ten shards left tokens of 5 to 41 kB.
- **Cause:** The client has such a token merged in several requests, and sent the last parts of a shard first, which are its ranges. A replica drops a range unless a signed part of the same request lists its origin.
- **Fix:** A shard's ranges follow its signed parts, so their request has those or their merge. The Python client already had that order.
- **Not fixed:** By reading, both clients can still drop a range if its shard has split since, one merge request ends before that range, and another follows.
- **Rejected:** A replica could return the ranges that it cannot place. Those of an omitted origin would then stay in the token for good.
- **Test:** `a range of the Rust client is merged only after the signed parts of its shard`.
