# Imports from other stores, and load balancers

**Problem.** No other store's export imported unchanged, and two obvious conversions succeeded with a wrong result.

## Mapping

A `--format qdrant|chroma|pgvector` option was rejected: none of them has an export format, and the payload's keys are the user's own. `--map FIELD=PATH` moves a value, and whatever is left over is an error.
That one rule catches a vector under an unexpected key, which would otherwise silently get the built-in embedding, and `--assistant` on a file of several tenants, which would merge them.

An array is split by a scanner that only counts braces and quotes, so its elements are parsed in parallel as lines are, and its size is not limited.

| 30,000 records of 384 dimensions, two runs on a busy machine | Seconds | CPU seconds of the command |
|---|---|---|
| Our own format | 0.7, 1.0 | 1.4, 1.6 |
| Qdrant's keys, mapped | 0.8, 1.1 | 2.2, 2.5 |
| The same as one array | 0.8, 1.3 | 2.4, 2.7 |

Ten records take 0.07 s in each form. Re-saved variants of a small file showed one fault: a `NaN`, which Python's `json` writes, was blamed on the record's integer id, because the error came from the typed parser.

## PostgreSQL's doubled backslashes

`{"text": "a\\nb"}` is both `COPY`'s form of a line break, and the plain JSON of a backslash and an `n`. No rule on one line can tell them apart.

| Option | Result |
|---|---|
| Refuse every such line | An export with the text `C:\new` no longer imports. |
| Only warn | The texts are stored wrongly first. |
| **Refuse if the record is foreign, and warn otherwise** | Chosen. A record is foreign if it needed any conversion, or has the spacing of `json_build_object`. One earlier line with a single backslash clears the file. |

What remains is `row_to_json` with columns renamed and cast to exactly our format. It is imported as plain JSON, with a warning.

## mem0

The adapter needs locators and partition names beside each memory. Writing those in the importer would repeat the adapter's layout in Rust, so `copy_memories` reads the old provider and writes through the adapter's layout.
mem0's own `list` returns no vectors and has no cursor, so each of the three providers has a reader of about ten lines.

The first version called the adapter's `insert`, and copied 670 records a second for 50 users, or 160 if every record had its own user. Eight threads gained nothing, because the client's CPU was the limit:
`insert` makes two gets for each id, fetches the time before each batch, and repeats the locators for each distinct write time, so that they survive a concurrent erasure.
A copy has no concurrent writer. `BulkLoader` therefore lists the locators once, groups 10,000 records by assistant, and writes each group once, on 16 threads.

Old and new ran at the same time, twice, with 2,000 records of 384 dimensions from RAM, through nginx with TLS to eight debug replicas in two shards, at a load average of 30 to 130:

| Users | Old, records a second | New | Client CPU per record, old | New |
|---|---:|---:|---:|---:|
| 50 | 82, 84 | 3,393, 3,103 | 2.6, 2.9 ms | 0.3 ms |
| One for each record | 88, 101 | 391, 470 | 4.0 ms | 1.7, 2.0 ms |

With 20,000 records, the new version reached 4,131 and 5,928, and 479 and 677. From a real Qdrant in the same process, 12,000 records of skewed users moved at 2,022 a second. The second row remains one request for each record, and the Python client's CPU time for a request bounds it:
4, 8, 16 and 32 threads gave 266, 364, 502 and 436. Only a route that writes several assistants would lift that.

The copy also decides the order of `get_all`, which returns 20 memories by default. The payload's own `updated_at` would have given a sensible order, but other memories than before.
So each record is dated one microsecond before its predecessor, which reproduces the source's order. mem0's own times stay in the payload.

## Load balancers

The commands for operators address particular members. Through a round-robin balancer, a backup's second request reached another replica.

| Option | Result |
|---|---|
| Any replica forwards a request to a named member | Needs no configuration, but a member that is cut off from its peers, which is when an operator needs it, could not be reached. |
| Repeat until the balancer picks the right member | A request with an effect cannot be aimed this way. |
| **`/replicas/HOST:PORT/` on the balancer, with `--balancer`** | Chosen. It is one line for each member in any proxy, and one mapping in the connection pool. The commands keep the members' URLs as identities. |

With a plain `--url`, the command asks for the status up to eight times, and uses the members' own URLs if two replicas answer. Always using them would break tunnels to a single replica.

nginx verifies all servers of an upstream against one name, and our certificates had only their own. They now also have `replica.recallstore.internal`, which has dots and so is no member's name.
