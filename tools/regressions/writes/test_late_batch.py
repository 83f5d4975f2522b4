"""A late attempt of a batch that deletes an id and puts it again."""

import pytest

from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient, run_cluster


@pytest.mark.parametrize("is_repeated", [False, True])
async def test_repeated_batch_keeps_no_update_of_the_memory_that_it_deletes(tmp_path, is_repeated):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        etag = (await client.put_memory(local, "m", "secret"))["etag"]
        operations = [{"op": "delete", "id": "m"}, {"op": "put", "id": "m", "text": "new"}]
        async with partition_regions(cluster):
            key = await client.create_timestamped_key(local)
            await client.commit_batch(local, operations, idempotency_key=key)
            await wait_for_later_time(cluster, remote, local)
            await client.patch_memory(remote, "m", {"text": "secret, edited"}, if_match=etag)
            if is_repeated:
                await client.commit_batch(remote, operations, idempotency_key=key)
        memory = await client.get_memory(local, "m")
        assert memory["text"] == "new"
