# A read of several shards had a `Recall-Time` before its token

**Found by** an independent tester, a model, in the [growth check](../growth-check.md).

**Symptom.** A client that made its next key from that header, as the manual says, got `invalid_timestamp`. If an earlier attempt with the key had timed out, it could neither replace the key nor get it accepted. Three runs of 24 replicas had 36 such responses, and one such write.

**Cause.** The token has the timestamps of all shards, but the header had the forwarder's clock, which follows those of other shards only with a delay.

**Fix.** The header is the latest of the forwarder's time and the shards' headers. A request that is forwarded to one shard already kept that shard's header.

**Test.** The growth check compares the header and the token of each successful response. Its long form failed in three of three runs before the fix. The short form rarely has such a lag.
