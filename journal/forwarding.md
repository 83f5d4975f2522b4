# Forwarding, and reads of several shards

## Problem

Any replica must answer for every shard, so that curl and a load balancer need no map. A forwarded write must never run twice or be reported as refused after it ran. The aims were at most 3% more CPU for a direct request than with one shard, and twice as much for a forwarded one.

## The transport

A forwarded request is the client's own HTTP request, over HTTP/2 on the peer port. So every route, error and limit works without a second encoding, and the receiver's admission control applies to it.

- **A ping precedes a request on an idle connection.** Without that, the first write to each member that was paused or cut off an hour ago would get 504. It costs one round trip after 500 ms without requests.
- **A connection that misses a ping for 2 s is dropped.** The first plan was to keep it and signal each waiting request. Dropping it fails them all through h2, which needs no code. It closes with a reset, so that the kernel does not deliver its writes after a heal.
- **Connections to further members start 250 ms apart.** In turn, six silent members would take 12 s.
- **Both sides prove the cluster id before HTTP/2.** A CA may sign for two clusters with the same replica names, and the forwarder would send API keys to the wrong one.
- **The rate limit moved behind the routing,** so that only the replica that executes a request counts it.

## Reads of several shards

The merge keeps each item as the JSON text of its shard, and parses only the sort key. A page ends at the earliest last item of any shard that has more.

The plan was to visit shards until one returns an item. A list by id and the list of assistants instead continue until the page is full and a further item is known. Their pages and cursors then equal those of one shard byte for byte, which makes the comparison in `merged_reads.rs` exact.

An export's header precedes its memories, so the cursor after a shard's last page cannot come from its last item. It is the next shard's `start`, which skips nothing, because that cursor is inclusive. The next shard gets no cursor, so that it waits for its members' writes as on a first page.

The replica's own shard gets its subrequest through the transport too. That costs a hop, but there is one path, and it fails over while the replica catches up.

Medians in ms for 25,600 memories of 128 assistants, on a loaded machine:

| Read of all assistants | 1 shard | 16 shards |
|---|---|---|
| Search, `k` 10 | 4.9 | 4.7 |
| Search, `k` 1,000 | 15.5 | 43.6 |
| Count | 3.3 | 3.9 |
| List of 100 by id | 0.4 | 0.6 |
| List of 10,000 by id | 79 | 123 |
| List of 100 by `newest` | 9.1 | 8.1 |

A large `k` is the worst case, since every shard returns `k` results. Passing the current k-th score as `min_score` would help only beyond the first 16 shards, and was not tried.

## Cost

CPU of the receiver, the forwarder and the receiver's peer, in µs for each request. Release build with LTO, two worker threads, 32 HTTP/1.1 connections in a closed loop, 60 assistants of 133 memories, with a few taking most reads. Each case had its own cluster, and nine rounds ran the cases in random order.
The load average of the 32 cores was 110 to 190, so the table has the median and the range.

| Case | Search | Get | Put |
|---|---|---|---|
| One shard | 41 (31–60) | 27 (23–39) | 154 (133–191) |
| Direct, one of four shards | 44 (35–82) | 28 (22–38) | 151 (111–193) |
| Direct, with a later part of another shard | 49 (45–69) | 29 (26–37) | 163 (123–210) |
| Forwarded, first version | 159 (124–214) | 101 (92–147) | 353 (262–400) |
| Forwarded, with batched writes | 142 (98–195) | 86 (79–118) | 333 (313–397) |

**A direct request is within the noise of one shard.** The median of the paired ratios was 0.92 and 1.08 in two runs of searches, so this method cannot show 3%. The added code costs [0.3 to 1.3 µs](token-parts.md#cost), or 0.8 to 3.2% of a search.

**A forwarded request misses the aim.** It costs 2.8 to 3.3 times a search, 3.4 times a get and 2.1 times a put. With one connection, where every hop wakes a thread, a search costs 6 times as much, and its median latency rises from 47 to 201 µs.

The first guess was that a shared connection batches by itself. But the receiver made 1.0 writes for each request and the forwarder 2.1, because h2 flushes after every DATA frame. A stream that flushes once for each poll lowered those to 0.2 and 1.5. By itself that gains 11% for searches, 15% for gets and 6% for puts.

What remains is flat. The forwarder takes about 70 µs: 24% in TCP, 21% in wake-ups and context switches, 13% in allocation and copies, 10% in HTTP/1.1, 9% in h2, 9% in routing and 3% in TLS. The receiver adds 13% for h2 and 4% for TLS.
The forwarder's own exchange with the client costs about as much as a whole direct get, so twice a get is out of reach, and twice a search leaves about 15 µs for the hop. Untried: a connection for each event loop, since the forwarder switches threads 1.1 times for each request (one worker thread gained nothing before the batching), and a framing without HPACK.
Clients that route directly avoid all of it.

valgrind could not count instructions, because the program crashes under it while rustix looks for the vDSO.

## Faults

24 sessions sent adds without keys, and lists of three shards, to random replicas of nine, during 7 kills, 5 terminations and 12 pauses in 70 s. All 14,747 acknowledged adds were stored once, none of 739 refused or unsent ones was, and none of 221 unknown ones twice. Each of 6,387 lists had all acknowledged adds of its session.

## For splits

A forwarder does not yet use the `shards` of a 421, so it depends on gossip to learn of a split. A list of conflicts checks its range before its snapshot, and not against it.
