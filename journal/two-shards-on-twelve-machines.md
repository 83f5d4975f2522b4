# Two shards on twelve machines

## The questions that one machine cannot answer

1. **What does the main job cost as one cluster of two shards, and where does it fail?** The earlier figure of 273 µs came from two independent clusters of release 0.4.0. Shards, token parts, keyword data and
   batched replication came later. The answer needs twelve disks and page caches, TLS, and 80 ms between regions. Release 0.4.0 runs on the same machines, because machines differ twofold.
2. **Is the [higher p99 on one shared disk](main-job-after-shards.md#a-regression-that-these-rates-missed) also there with a disk for each replica,** and are more commits its cause?
3. **Why is the callers' p99 [30 times the replicas' own](sharded-rehearsals.md#sixteen-shards-on-96-machines) on machines with one core?** Six of those run beside the twelve, and the generators now count hedges and retries.
4. **What limits a heal:** the links, the replicas' cores, or their memory?
