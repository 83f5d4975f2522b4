# Journal

Each entry records one decision: the problem, the options with their numbers, the failures and the wrong guesses. An entry describes the code as it was then, so older ones use earlier terms:
a tail is a memtable, a bare entry is header-only, a skip is a compacted range, and damage is corruption.
[The bugs](bugs/README.md) have their own index, and [experiments/](../experiments/README.md) has the code that was not shipped.

- [The busiest assistants and the slowest requests](activity-view.md)
- [Three adoption jobs, done from the manual alone](adoption-check.md)
- [API keys, certificates and connection timeouts](api-keys.md)
- [The CPU of compaction, merges and flushes](background-cpu.md)
- [Backup and restore](backup.md)
- [The baseline](baseline.md)
- [The black-box check](black-box-check.md)
- [Bounding the memory of a compaction pass](bounded-compaction.md)
- [Catch-up after a partition](catch-up.md)
- [A second reading of the checks that accept more than in 0.4.0](checker-changes-review.md)
- [Reads that visited every memory of a large assistant](chunk-statistics.md)
- [Fault tests of tombstone blocks, row sections and the repair worker](churn-fault-tests.md)
- [What grows in RAM under churn](churn-memory.md)
- [How the clients find their shard](client-routing.md)
- [The cliffs, measured on the release's code](cliffs-at-release.md)
- [Which clock a replica follows](clock-median.md)
- [Comparing replicas while writes continue](cluster-audit.md)
- [Coarse codes for large assistants](coarse-codes.md)
- [Shorter codes and block bounds](code-format.md)
- [Reading uncached log entries](cold-reads.md)
- [The log as the only transaction, and runs named after log ranges](commit-and-derived-runs.md)
- [The interval between commits](commit-pacing.md)
- [The cost of committing and replicating](commit-path-cost.md)
- [Bounding the log's garbage, and background work that yields](compaction-backlog.md)
- [The token of a session with many requests in flight](concurrent-session-token.md)
- [Running the test stages concurrently](concurrent-test-stages.md)
- [A write with an ETag locks its memories on all linked members](conditional-writes.md)
- [An update whose race was open at its commit is confirmed afterwards](confirmed-updates.md)
- [The index of conflicts survives a restart](conflict-index-file.md)
- [Exact conflict reports](conflict-reports.md)
- [The cost of finding conflicts](conflict-windows.md)
- [What the fixes of release 0.4.0 cost together](cost-of-fixes.md)
- [Accounting for the main job's CPU](cpu-accounting.md)
- [Deleted ids and idempotency keys in RAM and on disk](deleted-ids.md)
- [Design review](design-review.md)
- [Disk use under sustained overwrites](disk-use.md)
- [One eager second copy, and batches for everything else](eager-second-copy.md)
- [Embedding plain text in the clients](embedding-endpoints.md)
- [Searches among equal embeddings](equal-embeddings.md)
- [The headers of erased memories expire](erased-headers.md)
- [A test of erased ids, the stored index of conflicts, and links on the request loop](erased-ids-and-links-tested.md)
- [An independent test of expiry, merged imports and confirmed updates](expiry-and-answers-tested.md)
- [Expiry](expiry.md)
- [Export from one snapshot](export.md)
- [Turning `Replica` and `Api` into facades, and breaking the import cycles](facades-and-import-cycles.md)
- [Latency when a replica fails](failover.md)
- [Feedback loops between clients and replicas](feedback-loops.md)
- [Merging concurrent updates](field-merges.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [The worst case of a filter](filter-cost.md)
- [Filter evaluation](filter-evaluation.md)
- [The fixed cost of a replica](fixed-cost.md)
- [Forwarding, and reads of several shards](forwarding.md)
- [A framed protocol beside HTTP](framed-protocol.md)
- [The full size: 400 million memories](full-size-run.md)
- [An independent test of the order of generations](generation-order-tests.md)
- [An independent check of growth under faults](growth-check.md)
- [Growth under load](growth-under-load.md)
- [The reads, the conflict search and the memory of a heal or refill](heal-costs.md)
- [Memory and slow relays during a heal](heal-memory.md)
- [The members vote on each horizon](horizon-agreement.md)
- [An independent test of dropped tombstones and of the ETag lock](horizon-and-lock-test.md)
- [HTTP server and peer transport](http-and-transport.md)
- [The RAM of segment maps](id-memory.md)
- [An import precedes every other write and every erase](import-generations.md)
- [Import and export](import.md)
- [An independent test of frames, latches, stripes and row scans](independent-test-of-frames-and-writes.md)
- [An index backlog must refuse writes, not searches](index-backlog.md)
- [Index layout](index-layout.md)
- [Memory at and beyond the input limits](input-limits.md)
- [Isolation from demanding assistants](isolation.md)
- [Keyword and hybrid search](keyword-search.md)
- [The load generator](load-generator.md)
- [Compacting the log without moving positions](log-compaction.md)
- [Corruption of the last copy](lost-entries.md)
- [Telling a session that its write is lost](lost-writes.md)
- [The main job after the framed protocol and the new write and read paths](main-job-after-frames.md)
- [The main job after the cheaper commit path, and a profile-guided build that did not finish](main-job-after-profiles.md)
- [The main job after shards, keyword search and batched replication](main-job-after-shards.md)
- [Where the main job's CPU goes](main-job-cost.md)
- [Exact numbers through MCP](mcp-numbers.md)
- [mem0's locators are spread over 64 assistants](mem0-locators.md)
- [Membership without consensus](membership.md)
- [Staying within 320 bytes of RAM per memory](memory-budget.md)
- [Filters on large metadata](metadata-summaries.md)
- [Metrics on the request path, and one URL for the whole cluster](monitoring.md)
- [Imports from other stores, and load balancers](moving-in.md)
- [Old disks hand their writes over through a restore](old-disk-hand-over.md)
- [One cache, and what it evicts](one-cache.md)
- [The OpenAPI document](openapi.md)
- [Creations of one id merge across a checkpoint](overlapping-generations.md)
- [Overload](overload.md)
- [Backlogs yield to their source's clients](paced-shipping.md)
- [Path normalization](path-normalization.md)
- [The peak on one machine](peak-load.md)
- [Comparing with PostgreSQL and Redis](peers.md)
- [Outdated plans wait behind latches](plan-latches.md)
- [Polling a busy event loop once a millisecond](poll-pacing.md)
- [Searches by prefix](prefix-scans.md)
- [Profile-guided builds](profile-guided-builds.md)
- [Models of the online split and of the tombstone horizon](protocol-models.md)
- [Mapping three frameworks onto assistants](python-adapters.md)
- [The Python client's CPU time](python-client-cpu.md)
- [The Python client](python-client.md)
- [An independent check of searches, lists, counts and filters](read-path-check.md)
- [The read path](read-path.md)
- [One value for readiness](readiness.md)
- [Rebuild and restart](rebuild-and-restart.md)
- [The release checks of 0.5.0](release-checks.md)
- [The large runs of release 0.5.0](release-runs.md)
- [The seeds of release 0.5.0](release-seeds.md)
- [The timing of release 0.5.0, and what stands in the way of each target](release-timing.md)
- [A repair that does not wait for compaction](repair-worker.md)
- [Pull streams per origin, with one relay per region](replication-protocol.md)
- [Dividing the replicator into components](replicator-components.md)
- [The CPU of the request threads](request-cpu.md)
- [The memory that requests hold](request-memory.md)
- [A search resumes after its disk reads](resumable-search.md)
- [Making abandoned attempts harmless](retries-and-clocks.md)
- [The row engine](row-engine.md)
- [Sections in row runs](row-run-sections.md)
- [What several shards cost a request and an idle replica](shard-costs.md)
- [An independent test of fixed shards](shard-fault-test.md)
- [Keys, the map and the time between shards](shard-gossip.md)
- [Splitting a shard online](shard-split.md)
- [Rehearsals of the sharded runs](sharded-rehearsals.md)
- [The write latency of many replicas on one disk](shared-disk-latency.md)
- [Bugs found with the simulator](simulator-findings.md)
- [The deterministic simulator](simulator.md)
- [Wrong answers that need at most one fault](single-fault-answers.md)
- [Catch-up over a slow, shared link](slow-links.md)
- [Requests leave one slow replica, and stay during a general overload](slow-replica-failover.md)
- [Small clients hedged every expensive request](small-clients.md)
- [The unexplained seeds with splits and dropped tombstones](split-and-horizon-seeds.md)
- [The cleanup after a split](split-cleanup.md)
- [Routing, files and commands across a split](split-routing.md)
- [A replica that stops applying must stop answering](stale-replicas.md)
- [Traffic that release 0.4.0 handles badly](starting-point-cliffs.md)
- [The price of 24 changes to release 0.4.0](starting-point-cpu-experiments.md)
- [Where the time goes in release 0.4.0](starting-point-main-job.md)
- [Release 0.4.0 beside Qdrant and Redis](starting-point-peers.md)
- [The cost of compaction and merges under endless churn](steady-state-cost.md)
- [Which shard a replica serves](stored-shard.md)
- [A catch-up across a long link](striped-catch-up.md)
- [Ten times the rate, and the replay](ten-times-the-rate.md)
- [Ten times the size, and what one machine cannot show](ten-times-the-size.md)
- [Dividing shared resources among tenants](tenant-fairness.md)
- [Short tokens that do not depend on the member list](token-dependencies.md)
- [A token has a part for each shard](token-parts.md)
- [Requests that wait for a token](token-waiters.md)
- [A cold search that does not read tombstones](tombstone-blocks.md)
- [Tombstones are dropped below a horizon that all members have verified](tombstone-horizon.md)
- [The peak on twelve machines](twelve-machines.md)
- [Two shards on twelve machines](two-shards-on-twelve-machines.md)
- [An independent check of the TypeScript client](typescript-client-check.md)
- [The TypeScript client](typescript-client.md)
- [What the uncounted memory is](uncounted-memory.md)
- [Vector codes and their bound](vector-codes.md)
- [One clock orders all writes](version-clock.md)
- [An assistant that outgrows the cache](views-without-codes.md)
- [An independent check of the batched replication and the new write rules](write-path-check.md)
