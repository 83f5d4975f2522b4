"""Compaction assumed 170 bytes for each bare entry, which can keep a revision for every key."""

from tools.regressions.support import ApiClient, run_cluster

SEGMENT_BYTES = 256 << 10
UPDATE_COUNT = 120


async def write_large_headers(client, replica):
    keys = {f"topic{index}": 0 for index in range(500)}
    await client.put_memory(replica, "counters", "counters", keys)
    await client.patch_memory(replica, "counters", {"metadata_patch": keys})
    for count in range(UPDATE_COUNT):
        await client.patch_memory(replica, "counters", {"metadata_patch": {"topic0": count}})
    await client.cluster.wait_until_replicated()


async def test_a_purge_writes_no_oversized_segment(tmp_path):
    tuning = {"segment_bytes": SEGMENT_BYTES}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica = cluster.replicas[0]
        await write_large_headers(ApiClient(cluster), replica)
        await cluster.compact_log(replica)
        # Only the name of a compacted segment has more than two parts.
        sizes = replica.get_file_sizes("log").items()
        compacted_sizes = [size for path, size in sizes if path.match("*-*-*.log")]
        assert sum(compacted_sizes) > 4 * SEGMENT_BYTES
        assert max(compacted_sizes) < 2 * SEGMENT_BYTES
