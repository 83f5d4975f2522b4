# An independent test of fixed shards

A model that had not written the shards tested them on real processes, against the promises in `docs/guarantees.md` and `docs/sharding.md`. The machine's load was between 60 and 550 on 32 cores, so no time below is a benchmark.

## What was run

| Test | Size | Result |
|---|---|---|
| Single attempts over HTTP through random replicas, with kills, SIGTERM, pauses, wiped disks, and silent, reset and one-way partitions of a replica, a shard or a region | 3 runs of 90 to 150 s on 12 replicas | No violation. Each read was checked against its session's token or its `shard_watermarks`, and each refused write had to stay invisible. |
| The Python client, with and without direct routing, under the same faults except wiped disks | 3 runs of 100 to 150 s on 12 replicas | No wrong read, lost write or spurious 412 |
| Random searches, lists, counts, exports and pages on six shards and on one, with scoped keys, and names at boundaries that have `%`, `&` and emoji | About 1,600 requests, of which 520 were valid | Equal results and cursors. A request with two faults can get the error of the other one. |
| `If-Match` increments through 12 replicas, in a cut-off region, and during an addition, a removal and a restart | About 6,000 | Exact |
| Revocations with a shard down, paused, cut off or wiped, and after restores | 12 cases | Only a cut-off shard in `pending_shards` accepted the key, until 0.3 s after the heal. |
| Wrong boundaries, maps, tokens, backups and data directories | About 50 cases | A clear error, or the right result |
| An upgrade from 0.4.0 one region at a time, with old tokens, keys and cursors, and the rollback | 6 replicas | As the runbook says |
| Pages of 32 MiB, exports whose source is killed or paused or whose key is revoked, and 300 unread exports beside another tenant | 9 replicas | Right, or visibly interrupted |
| The CLI, MCP and the Python client on 120 shards | 240 replicas | One failure, described below |

`tools/regressions/shards/test_shard_faults.py` keeps a short form of the first test, and shows that its checker rejects planted answers.

## What was found

No test lost a write, leaked data or got a wrong answer. The bugs were about availability and membership:

- [A heal blocked updates with an ETag](bugs/heal-blocked-conditional-writes.md).
- [Three refusing members hid their shard](bugs/one-region-hid-a-shard.md).
- [A removed replica forwarded requests](bugs/removed-replica-forwarded.md).
- [The clients reported `invalid_token` for each shard](bugs/invalid-token-reported-for-each-shard.md).
- [A page of conflicts needed all token parts](bugs/conflict-list-needed-all-token-parts.md).
- 64 counts of 100 shards from 32 threads of one Python session exceeded the timeout of 10 s. Each response adds a part for every shard, so the token reached 199 KB, and each call first merged it in requests of 16 KiB.
  A scan now sends the parts in its body, and its response has them merged. The same calls take 1.7 to 2.4 s.

The random histories found none of them. The first two needed a fault that leaves the forwarder's own links intact, and were suspected from the code or from a slow link before a test showed them.

## What remains

- A Python call for one assistant still merges a long token first. 600 updates among about 60 such counts took 9 to 18 s. The Rust client instead drops the parts that others include.
- `GET /v1/assistants` needs the token parts of all empty shards before its first name, because its cursor cannot be a boundary. By the code, some hundreds of them exceed the limit on headers.
- Two additions of one name to different shards both succeed if the second precedes the gossip of the first. The map then has the name twice. Neither member was started in the test.
- Behind a proxy that buffers megabytes for a link of 500 KB/s, a forwarded batch of 3 MB delays the connection's ping beyond 2 s. Three of four such batches got 504.
- The adapters ran only their existing tests on shards, and the Rust client ran under no faults.
