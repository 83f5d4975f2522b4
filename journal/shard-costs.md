# What several shards cost a request and an idle replica

The aims are at most 3% more CPU for a direct request than with one shard, at most twice that for a forwarded one, and under 2% of a core for an idle replica. [Earlier runs](forwarding.md#cost) could not resolve 3%.
All builds here had no LTO, and ran on a machine with 32 cores and a load average of 90 to 170.

## A direct request

Two shards hold other assistants than one does, so their largest ones differ. Here the boundaries `z1`, `z2` and `z3` put all of the generator's assistants into the first of four shards.
Its two replicas then get exactly the requests of a cluster with one shard, and only their CPU counts. Three clusters ran at once with one seed, so the second column shows the noise.

```sh
recallstore-bench run --url ... --pid ... --routing direct --threads 2 --seconds 12 --constant-live-count --memories 30000 --rate 12000
```

| Seed | One shard, µs per operation | One shard again | One of four shards | Above the mean of both |
|---|---:|---:|---:|---:|
| 1 | 113.0 | 115.1 | 116.0 | 1.7% |
| 2 | 118.9 | 117.7 | 119.9 | 1.4% |
| 3 | 116.7 | 119.5 | 120.5 | 2.0% |
| 4 | 116.0 | 115.9 | 117.2 | 1.1% |
| 5 | 125.2 | 126.7 | 125.3 | -0.5% |
| 6 | 121.9 | 120.3 | 123.6 | 2.1% |
| 7 | 119.3 | 119.7 | 119.8 | 0.3% |

**A direct request costs 1.1% more, with a standard error of 0.4%.** Its token has one part; [a further part](token-parts.md#cost) adds about 1 µs.

## A forwarded search

No change was made for this. The runs are those of [the framed protocol](framed-protocol.md#forwarding), in which half of the searches are forwarded.

| Event loops, searches a second | Direct, µs | Half forwarded | One forwarded search, in direct ones |
|---|---|---|---|
| 2, 8,000; both at once | 102; 100 | 135; 126 | 1.6; 1.5 |
| 2, 24,000; both at once | 58; 58; 54; 51 | 82; 83; 77; 72 | 1.8; 1.9; 1.9; 1.8 |
| 8, 40,000; alternating | 59; 66; 67 | 94; 100; 97 | 2.2; 2.0; 1.9 |

**The aim is met with two event loops, and missed by up to a tenth with eight,** where a request more often crosses threads to reach its connection. The profile is flat: the kernel has a quarter, mostly wake-ups, and no function of the router has over 0.5%.

## An idle replica

`experiments/shard-gossip/measure.py` ran the clusters of each row at once, for two or three periods of 20 s.

| % of a core for each replica | 1 shard | 2 | 16 | 100 |
|---|---|---|---|---|
| Six replicas in each shard | 1.24 to 1.33 | 1.39 to 1.48 | 1.58 to 1.63 | |
| Two | | 1.12 to 1.18 | 1.23 | 1.22 to 1.41 |

So a replica among 96 takes 1.6%. The cost rises by 0.1 to 0.2 points from 2 shards to 16, presumably because a new gossip partner then needs a handshake, and is about the same with 100.
The higher figure with 100 is from the first period, in which the connections of the start were closing.
