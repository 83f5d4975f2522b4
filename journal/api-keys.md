# API keys, certificates and connection timeouts

The store had one key, whose hash is in `replica.toml`. Further keys must work in a cut-off region, a revocation must never be undone,
and the check must be a small part of a search's 35 µs.

## Where keys are stored

Only the last option was built.

| Option | Verdict |
|---|---|
| A new entry kind | Rows, index, compaction, repair and both audits would each need a new case. |
| Signed keys without storage | Revocations need the storage anyway, and whoever reads one replica's files could issue keys. |
| A reserved assistant with an ordinary name | Each route must remember to refuse the name, and users lose it. |
| A reserved assistant whose name has 257 bytes | The existing limit of 256 refuses it in every route. Only prefix scans, log pages and audit counts need a filter. |

The first plan was to revoke with a delete. But a retried put in another region has a later timestamp and wins, and a bare or removed entry would have to be interpreted.
So a revocation is a put of a second id, `ID/revoked`, and nothing is deleted. The table is the union of two growing sets, and the conflict order plays no part.
The fact is in the id, so even a bare entry revokes. The price is that revoked keys stay.

The table is part of the snapshot. A cache beside it would have a moment in which the replica is ready and the cache is stale. If damage hides any key entry at a start,
the replica serves the root key and answers 503 to the others: skipping the entry could revive a key, and refusing to start would prevent the repair.

## Decisions at the edges

- **Revoking an unknown id must succeed**, because the key may have been created beyond a partition. But a typo that reports success leaves a leaked key in force.
  An id therefore has 32 bits of checksum over the cluster id.
- **A retry must return the same secret, which is not stored.** It is derived from the token key, the caller's key, the idempotency key and the record.
  Without the caller's key, a replica's files and a guessable idempotency key would be enough.
- **A 401 is not retried, and a key's user has no session token of its creator.** So a change waits up to 0.8 s for all peers in contact, and names the rest.
- **The first version checked a key only with the headers.** The holder of a leaked admin key could then withhold the body of a creation, and get a key two minutes after the revocation.
  A flag on the shared key is now read again after the body.
- **A revocation does not cascade.** Rotating an admin key would end every application's key. Voiding only the keys created after the revocation was dropped too:
  those created earlier in a cut-off region need the same review after the heal.

## Cost of a check

`experiments/api-keys/run` times an optimized copy of the steps, with a scope and a rate limit, on one thread. Requests cycle through all keys, which is the worst case for the cache.
2 cores of an AMD EPYC at a load average near 20; median and range of three runs.

| Table | 10 keys, ns | 100,000 keys, ns | Bytes per key |
|---|---|---|---|
| Persistent ordered map (first version) | 237 (217-251) | 1,158 (990-1,272) | 349 |
| Persistent hash map | 216 (213-216) | 991 (905-1,081) | 770 |
| The same with boxed values (chosen) | 217 (216-246) | 869 (828-942) | 452 |

A wrong guess: timed alone, a lookup among 100,000 keys took 750-900 ns in the ordered map and 215 ns in the hash map, which promised a factor of four. In the whole chain the gain is a quarter.
Presumably the cache misses of consecutive lookups overlapped. BLAKE3 and two comparisons take 120 ns, and each clock read 30 ns.

The real code was timed only in the dev profile, with the second table: 1.2 µs with 10 keys and 2.1-3.1 µs with 100,000. The copy takes 0.6 and 1.4 µs in that profile,
so a release build may cost up to twice the table's figures. Loading 100,000 keys at a start took 1.8 s of CPU in the dev profile.

## Certificates

A thread compares the files' bytes twice a second. That needs no signal, which a container's secret mount cannot send. A new set must be equal in two polls and pass the check that a peer would make,
so a half-finished copy or a skipped step changes nothing. Established links stay: closing them would refuse writes with `no_peer` during every routine renewal.
The expiry is read with yasna, which rcgen already needs; x509-parser would have added about ten crates for one date.

## Timeouts

hyper's header timeout arms a timer for each request, and covers neither HTTP/2 nor a client that stops reading. Instead one timer for each connection samples a flag that requests set.
A graceful shutdown alone does not end every stalled connection, so a second timeout drops the socket.

## Planted faults

Each of these 13 made a test on real processes fail: a write route open to readers; only the first of several assistants checked; a scoped admin reading the log; an assistant scope listed as a prefix;
key entries in prefix scans, and in log pages; error messages logged; headers logged; keys accepted while catching up; a damaged entry skipped; no second check after the body;
a graceful shutdown only; and a dialer that keeps its old certificate. The simulator and the black-box check do not create keys.
