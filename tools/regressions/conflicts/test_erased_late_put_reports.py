"""The conflict reports of a late put that an erase hides."""

import pytest

from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ASSISTANT, DIMENSION, ApiClient, run_cluster

PUT = {"op": "put", "id": "m", "text": "late"}
DELETE = {"op": "delete", "id": "m"}


async def list_lost_sequences(cluster):
    await cluster.wait_until_replicated()
    path = f"/v1/conflicts?assistant={ASSISTANT}"
    page = await ApiClient(cluster).send_until_ok(cluster.replicas[0], "GET", path)
    return [conflict["lost"]["sequence"] for conflict in page["conflicts"]]


@pytest.mark.parametrize("has_delete", [False, True])
async def test_erased_put_of_late_batch_is_reported(tmp_path, has_delete):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_timestamped_key(replica)
        await client.erase_assistant(replica)
        operations = [DELETE, PUT] if has_delete else [PUT]
        response = await client.commit_batch(replica, operations, idempotency_key=key)
        receipt = response["receipts"][-1]
        assert receipt["superseded"]
        assert await list_lost_sequences(cluster) == [receipt["sequence"]]


@mark_known_issue("the delete stands for its batch, and has lost nothing")
async def test_erased_put_before_delete_of_its_batch_is_reported_if_superseded(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_timestamped_key(replica)
        await client.erase_assistant(replica)
        response = await client.commit_batch(replica, [PUT, DELETE], idempotency_key=key)
        expected = [each["sequence"] for each in response["receipts"] if each.get("superseded")]
        actual = await list_lost_sequences(cluster)
        with check_promise():
            assert actual == expected


async def test_erased_late_add_is_reported_after_an_earlier_erase_arrives(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        add_key, erase_key = [await client.create_timestamped_key(replica) for _ in range(2)]
        await client.erase_assistant(replica)
        request = replica, "POST", "memories", {"text": "late"}
        receipt = await client.commit_write(*request, idempotency_key=add_key)
        assert receipt["superseded"]
        await client.erase_assistant(replica, idempotency_key=erase_key)
        assert await list_lost_sequences(cluster) == [receipt["sequence"]]


@pytest.mark.parametrize("has_erase", [False, True])
async def test_embedding_update_that_late_put_replaces_is_reported(tmp_path, has_erase):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (replica, _, remote, _) = ApiClient(cluster), cluster.replicas
        key = await client.create_timestamped_key(replica)
        # Only a replica that lacks the erase creates the memory.
        async with partition_regions(cluster):
            if has_erase:
                await client.erase_assistant(remote)
            await wait_for_later_time(cluster, replica, remote)
            body = {"memories": [{"id": "m", "text": "imported"}]}
            await client.commit_write(replica, "POST", "import", body)
            update = {"op": "update", "id": "m", "embedding": [1.0] * DIMENSION}
            [receipt] = (await client.commit_batch(replica, [update]))["receipts"]
        put = PUT | {"embedding": [-1.0] * DIMENSION}
        await client.commit_batch(replica, [put], idempotency_key=key)
        assert receipt["sequence"] in await list_lost_sequences(cluster)
