# Ten times the rate, and the replay

## The questions that one machine cannot answer

1. **Does one shard of six 8-core machines serve 85,000 operations a second for ten minutes,** through a kill, a pause, a lost region and a replay of 4.5 million entries? It is the reference, and a rehearsal at a tenth of the cost.
2. **Do ten such shards serve 850,000,** at no more than 1.15 times its CPU per operation, while one assistant takes 1% of the traffic?
3. **How long after a heal are all answers identical,** when a region lacks 45 million entries?
4. **Does paced polling pay on busy replicas with a real network,** where does a shard fail, and what do forwarding and 1,000 connections to each replica cost?
