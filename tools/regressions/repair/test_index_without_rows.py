"""The cluster audit of an index that has records of an assistant without rows."""

import struct
import zlib

from tools.regressions.support import ApiClient, purge_replicas, run_cli, run_cluster

# The end of a run: its coverage, the offset, length and checksum of its footer, and a checksum.
TRAILER = struct.Struct("<56sQIIQ")


def rename_assistant(run_path, old_name, new_name):
    content = run_path.read_bytes().replace(old_name, new_name)
    coverage, offset, length, _, _ = TRAILER.unpack(content[-TRAILER.size :])
    fields = coverage, offset, length, zlib.crc32(content[offset : offset + length])
    trailer = TRAILER.pack(*fields, zlib.crc32(TRAILER.pack(*fields, 0)))
    run_path.write_bytes(content[: -TRAILER.size] + trailer)


async def test_cluster_audit_reports_index_records_without_rows(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        await ApiClient(cluster, "with-rows").put_memory(replica, "drink", "tea")
        await purge_replicas(cluster)
        await replica.kill()
        for path in (replica.data_directory / "index").glob("*.run"):
            rename_assistant(path, b"with-rows", b"zero-rows")
        await cluster.restart_replica(replica)
        await cluster.wait_until_connected()
        result = await run_cli(cluster, replica, "audit", "--cluster", "--timeout=60")
        assistants = [line.split()[0] for line in result.stdout.splitlines() if "differs" in line]
        assert sorted(assistants) == ["with-rows", "zero-rows"], result.stderr
