# Keys, the map and the time between shards

Shards share no log, but three things must reach all of them: API keys with their revocations, the members of each shard, and the version time.
All of it must work in a cut-off region, so there is no coordinator. An idle replica's cost must not grow with the number of shards.

## The options

| Option | Verdict |
|---|---|
| One more replica group for the keys, which every replica follows | A second log, recovery and repair in each process, and a group of up to 1,000 members, whose links grow with the square. Not built. |
| Keys in one shard, and the others ask it and cache the answer | That shard's outage would stop all others, and a cache would hide revocations. Not built. |
| Gossip alone | A new key gets 401 for seconds, and no client retries that. Not built. |
| A push from the key route, and gossip for what it misses | Built. Each shard logs its own copy, so it restarts without the others. |

## Decisions

**A copy is in force in memory, and is logged later.** The first plan held only revocations in memory, and let a key count once it was logged. Then a replica that cannot log, because it is catching up or its disk is full, would fetch the same keys in every round.
With both in the table and marked as unlogged, the push, the gossip and the start share one path. The write also needs no exemption from the second copy, which the plan had: a refusal only postpones it.

**Every start asks a ready replica, not only a start without a ready peer.** The plan's rule has a gap. Member A of a restarted shard fetches a revocation and becomes ready, but cannot log it without a second copy. Member B then sees a ready peer, becomes ready without the revocation, and accepts the key.
So each replica asks, and a ready member of its own shard counts too. That removed a condition. With the wait disabled, two tests of keys and the test of wrong wall clocks fail.
The clock test first passed without the wait, because a shard with empty logs waits a second for greetings, and a round of gossip won that race. It now restarts a shard that has entries.

**A replica that is not ready supplies revocations, but no keys.** At first it supplied nothing. If all shards started at once, one that had missed a revocation then accepted the key until a later round. A revocation is always safe to pass on, and a key without its revocation is not.

**A member changes only its own address,** under a version number. The others' `[[members]]` can name proxies, and would otherwise publish them.

**Gossip only pulls keys.** A second direction would double the messages, and the push already covers the normal case.

## The idle cost

`experiments/shard-gossip/measure.py` runs clusters of several sizes at the same time, and sums the threads' run times over three periods of 30 s. The builds had no LTO, and the 32 cores had a load of 100 to 300 from other work, so only the comparisons within a row count.
The figures are percent of a core for each replica.

| Two replicas in each shard | 1 shard, without gossip | 2 shards | 16 | 100 | Descriptors with 100 |
|---|---|---|---|---|---|
| A new random partner in each round | 0.92 to 1.03 | 1.02 to 1.05 | 1.08 to 1.18 | 1.38 to 1.50 | 129 to 135 |
| Four partners, of which one changes every ten rounds | 0.96 to 1.05 | 1.15 to 1.19 | 1.17 to 1.21 | 1.17 to 1.22 | 39 to 46 |

I had expected a constant cost from the first design, because it sends one message of constant size. But a small cluster reuses its open connections, and a large one pays a TLS handshake in nearly every round. `new-partner-each-round.patch` has that design.

With six replicas in each shard and the first design, 1, 2, 4 and 16 shards took 1.18 to 1.37, 1.55 to 1.61, 1.53 to 1.64 and 1.63 to 1.74.

## The cost of a change

Six replicas in each shard, on the same loaded machine:

| Shards | Median of one client | 32 clients | Receipts with `pending_shards` |
|---|---|---|---|
| 1 | 189 ms | 216 keys/s | |
| 2 | 176 ms | 174 keys/s | 0 of 1,000 |
| 4 | 193 ms | 129 keys/s | 0 of 1,000 |
| 16 | 250 ms | 39 keys/s | 233 of 1,000 |

One client mostly waits for the batching of replication. With 16 shards, each key is a commit on 96 processes, and the machine was saturated. With 100 shards of two it was so overloaded that 16 of 20 single pushes missed the 0.8 s. **The push has not been measured with a machine for each replica.**

600 clients created 60,000 keys on two shards of three in 20 s, none of them pending. Each shard logged 1.01 to 1.02 entries for each key.
After all disks of one shard were wiped, it was ready with all keys after 1.5 s.

| Order in which members log their copies | Entries for 60,000 keys | Time until all are logged |
|---|---|---|
| By id | 161,120 | 13.7 s |
| From a random id for each batch | 65,805 | 6.1 s |

I had first shuffled the order of the fetches for this purpose. That had no effect, because each member has fetched everything before it may log anything.

## Faults

For 180 s, six clients created and revoked keys on three shards of three while four used them. The 39 faults were kills, pauses and wiped disks of one replica, kills and pauses of a whole shard, and kills of all replicas.
Of 83,739 answers, none contradicted a receipt, and one refused a new key in a shard that the receipt had named as pending. At the end all replicas agreed on every key. This run had no partitions; `shard_gossip.rs` has one.

With all other shards paused for 15 s during a revocation, no replica of up to 16 shards accepted the key afterwards. With 100 shards, 4 of 200 did for a few seconds. Presumably they had asked a replica that had itself given up after 2 s. The receipt names such shards as pending.

Not measured: how long gossip alone takes to reach all of a large cluster.
