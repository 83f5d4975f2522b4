# How the clients find their shard

## The problem

A forwarded request crosses two replicas, so the main job needs clients that go straight to their shard. The clients' failover, hedging and retry rules took several releases to get right, and they assume a fixed list of URLs.
A token also grows by one part for each shard that its session uses, beyond what a header can hold.

## The design

The dispatcher stayed as it was, and now takes a *replica set*: either the configured URLs, or the members of one shard. A small loop around it handles the two refusals that the client can correct, `wrong_shard` and
`token_part_required`, by choosing again and starting a new dispatch. The write's key and its count of attempts in doubt live outside the dispatch, so a redirect cannot turn one write into two.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a request wait for the map? | No. Without a route it is forwarded. Python has no background task, so one call a minute waits for at most a second. | Waiting makes the map a further way for every call to fail. |
| What is kept? | Disjoint routes, which may leave gaps. A shard is ignored if one of its descendants has a route. | A validated whole map cannot take a redirect, which names one child and not its sibling. Ids already order the versions of a range, so no epoch is needed. |
| What if no member is reachable? | Two configured URLs end each failover order, and rank below a warming member and above an avoided one. | Falling back after a failed round never happens if a firewall drops packets, because no attempt fails. |
| Where is `wrong_shard` handled? | It ends the dispatch. | As an ordinary retryable failure, it would try the other members of the wrong shard first, across regions. |
| Which token does a repeat use? | Other parts of the token that the call began with | With the session's current token, a replica refuses the key of a write in doubt as soon as a concurrent call has written. |
| Where does a write fetch the time? | From the configured URLs | The first version asked the assistant's shard. That request holds a lock which all writes share, so one silent shard would have stalled the writes of all others. |
| Can routes be learned from redirects alone? | No | A replica that owns the name sends no redirect, so the client would never learn that shard's other members. |

A response's token covers only the parts that were sent. Users pass `receipt.token` to other processes, so the Rust client adds the other parts to it. The Python client exposes only the session's token.

The mem0 adapter waits until a read covers what every member holds before it erases. It now collects one watermark for each shard that overlaps its collection, 16 shards at a time, and compares each with the answer's watermark
of that shard. One merged watermark would be wrong, because siblings share origins.

## Measured

120 shards of two replicas ran on one busy machine, with one Python session that had written to all of them, so its token had 12.6 kB.

| | Forwarded | Direct |
|---|---:|---:|
| Attempts for each get of a random assistant | 1.53 | 1.00 |
| Python's work on the token for each call, µs, at first | 551 | 312 |
| With a cache of each part's shard and timestamp | 131 | 87 |

Beyond about 50 shards, a forwarding client with one session for all assistants thus repeats a growing share of its requests. Direct routing or a session for each user avoids that.

On that cluster, an import of 60,000 lines for 2,000 assistants took 3.6 s with direct routing, and overwriting them through one replica 5.4 s. The import's token had 22 kB, because concurrent batches leave several parts
for each shard. `audit --cluster` took 1.9 s, `compact --wait` 4.8 s and `shard list` 2.6 s.

## The operations commands

They ask for the status first, and load the map only if the answer is not from shard `s`. A cluster with one shard is often reached through a tunnel whose URL the map does not list, and keeps working as before.
`status` and `audit` still show exactly the replicas that `--url` selects, since scripts use that to look at one. They warn of omitted shards instead, which the ids alone reveal.

## Open

A `GET` that visits many shards must have all their parts in its headers. `/v1/conflicts` and `/v1/assistants` therefore fail once those exceed 32 KiB, at 175 to 300 shards. Both have since been [fixed](bugs/assistant-list-exceeded-header-limit.md) by ending a page before a placeholder.
