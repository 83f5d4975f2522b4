# Release 0.4.0 beside Qdrant and Redis

At equal rates on three nodes, af7783c needed about half of Qdrant's CPU with batched writes, and 1.2 to 3 times that of Redis.

Each system kept three copies of 200,000 memories and synced a write on two nodes. Qdrant 1.18.3 had one collection with `is_tenant`, `m=0`, `payload_m=16`, two segments and indexes on all filter fields,
and was called through its gRPC Search API with `wait=true`. Redis 8.8.0 was set up as in [peers.md](peers.md). The servers and the generator shared ten cores of a busy host, the systems alternated in periods of 5 s, and one answer in five was verified. None was wrong.

## The main job

A cell has the servers' µs of CPU per correct operation, and then the p50 and p99 of searches and of writes in ms. A batching client merges 10 ms of writes. An asterisk marks a run in which the host stole over two cores.

| System | Rate/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| recallstore | 1k | 697 (0.9/5.3; 17/37)* | 661 (0.6/2.8; 14/32) | 571 (0.5/2.1; 15/36) |
|  | 3k | 410 (0.7/3.4; 16/31) | 388 (0.6/3.0; 16/33) | 339 (0.5/1.9; 15/32) |
|  | 10k | 217 (1.1/10; 25/50)* | 203 (0.6/3.4; 21/37) | 187 (0.5/2.0; 19/35) |
|  | 20k | 169 (3.2/20; 33/58)* | 173 (1.0/6.0; 33/95) | 164 (0.8/4.1; 22/38) |
|  | 30k | 146 (186/1081; 225/1114)* | 143 (3.3/18; 34/92)* | 136 (1.4/7.8; 24/49) |
|  | 40k | 149 (631/2081; 696/2277)* | 137 (210/618; 236/1253) | 120 (4.3/23; 29/50) |
| Redis | 1k | 217 (0.5/1.5; 8/14) | 212 (0.5/2.3; 8/30) | 255 (0.5/3.0; 8/14) |
|  | 3k | 156 (0.4/1.9; 9/15) | 155 (0.5/2.5; 9/15) | 190 (0.9/8.4; 11/23)* |
|  | 10k | 140 (0.6/4.1; 12/19) | 137 (0.7/5.5; 12/22) | 139 (3.2/30; 22/93)* |
|  | 20k | 135 (311/922; 893/1057) | 156 (287/1155; 229/1262) | 159 (459/1991; 1245/2720)* |
| Qdrant batched | 1k | 1269 (1.2/3.0; 9/16) | 1247 (1.2/2.6; 9/16) | 1229 (1.2/2.8; 9/16) |
|  | 3k | 962 (1.5/4.9; 12/21)* | 810 (1.0/2.2; 10/18) | 896 (1.1/2.8; 11/19) |
|  | 5k | 1440 (3.5/24; 22/131) | 1388 (2.1/19; 17/105) | 1400 (3.8/29; 25/227) |
|  | 7k | 1193 (8.5/53; 61/257) | 1150 (5.6/47; 37/250) | 1158 (8.3/65; 65/307) |
| Qdrant int8 | 1k | 1276 (1.3/2.5; 10/20) | 1265 (1.3/2.6; 10/17) | 1058 (1.0/2.0; 9/15) |
|  | 3k | 839 (1.0/2.4; 10/44) | 921 (1.3/3.3; 11/26) | 713 (0.8/1.9; 10/40) |
| Qdrant single | 1k | 2165 (2.2/7.2; 6/28)* | 1969 (1.6/5.0; 8/145) | 1776 (1.1/2.5; 3/7) |
|  | 3k | 1808 (2.6/17; 201/1540)* | 1714 (1.7/9.7; 78/721)* | 1494 (1.3/3.8; 4/38) |

| Highest completed rate, runs 1, 2, 3 | Search p99 ≤ 5 ms | ≤ 50 ms | Recall |
|---|---|---|---|
| recallstore | 3k, 15k, 20k | 20k, 30k, 40k | 1 |
| Redis | 10k, 3k, 1k | 10k, 15k, 10k | 0.995 |
| Qdrant batched | 3k, 3k, 3k | 5k, 7k, 5k | ≥ 0.999 (int8 0.986) |
| Qdrant single | none, none, 3k | 1k, 1k, 3k | ≥ 0.999 |

| 12 nodes, 4 s | Rate/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| recallstore | 3k | 1088 (0.6/2.3; 6/18) | 907 (0.5/1.4; 4/16) | 935 (0.5/1.4; 4/15) |
|  | 10k | 442 (0.8/21; 12/42) | 447 (1.2/29; 15/59)* | 421 (0.7/19; 11/43) |
| Redis | 3k | 299 (0.4/2.1; 9/15) | 301 (0.5/1.7; 9/15) | 278 (0.4/1.6; 9/15) |
|  | 10k | 238 (0.4/3.4; 12/18) | 243 (0.4/3.3; 12/18) | 247 (0.5/3.6; 12/19) |

## One search

A cell has the range of three runs, in µs of CPU for k = 10 on two nodes, and the recall if that is below 0.98.

| Memories, filter | recallstore | Qdrant, ef 100 | Redis, EF 50 |
|---|---|---|---|
| 100 | 108–125 | 498–612 | **61–72** |
| 100, 10% | 105–127 | 497–715 | **67–76** |
| 3,000 | **159–174** | 795–980 | 176–213 |
| 3,000, 10% | **125–161** | 709–981 | 463–692 |
| 30,000 | 791–1,006 | 1,435–2,138 (.92–.99) | 273–341 (.81–.86) |
| 30,000, 10% | **350–454** | 3,030–3,472 (.93–1) | 3,047–4,226 (.90–.92) |
| 300,000 | 11,407–14,148 | **1,266–2,103** (.69, .97, .997) | 403–628 (.67–.73) |
| 300,000, 10% | 3,392–4,377 | 376–1,944 (.004, .09, .91) | 8,121–9,259 (.68–.85) |
| 300,000, exact | 11,407–14,148 | 34,091–43,055 | 54,599–55,481 |
| the same, 10% | **3,392–4,377** | 19,581–21,427 | 93,732–100,529 |

## Loading, and the size of a copy in bytes per memory

| | Seconds to ack / to indexed | CPU µs per memory | Disk | Heap + mapped |
|---|---|---|---|---|
| recallstore | **1.8–2.1** | **35–38** | 1,920 | 1,350–1,380 |
| Redis | 6.7–7.1 | 69–70 | 1,855 | **1,270** |
| Qdrant | 14–19 / 30–37 | 893–1,014 | 2,380 | 830–890 + 2,030 |
| Qdrant int8 | 14–16 / 32–33 | 817–889 | 2,770 | 1,150–1,220 + 2,020 |

## A million memories in 401 MiB

A cell has the µs of CPU, and the search p50 and p99 in ms. Qdrant was killed for lack of memory while it loaded under this limit, and after a load without the limit it completed 176 to 285 of 1,000 operations a second. Redis would need 1.3 GB.

| recallstore | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Load, s | 41 | 17 | 11 |
| 1,000/s | 697 (1.3/8.1) | 668 (1.1/8.1) | 626 (1.0/4.5) |
| 3,000/s | 439 (1.2/9.5) | 406 (0.9/6.0) | 474 (2.4/29)* |
| 10,000/s | 458*, **53% of searches refused** | 240 (0.8/5.5) | 296 (1.9/24) |

## What the comparison shows, and what is unfair

Redis is cheaper at every rate that it sustains, because of our fixed cost. Both peers have a lower write latency at low rates. Qdrant's graph searches 300,000 unfiltered memories with a seventh of our CPU, at a recall of 0.97 or more.

Qdrant was built with thin LTO, was not its newest release, had one shard, and was not tuned for the RAM limit. In the peers' favor, their clients batched writes, and their misses counted as correct. The periods were short, the vectors synthetic, and the network had no delay.
