"""A large write must commit while another client writes one of its memories."""

import asyncio
import contextlib
import itertools

import pytest

from tools.regressions.support import ApiClient, run_cluster

MEMORY_IDS = [f"m{index}" for index in range(1000)]
TEXT = "word " * 500


@contextlib.asynccontextmanager
async def patch_repeatedly(client, replica, memory_id):
    """Yields the keys that two writers have set with acknowledged patches."""
    is_finished, keys = asyncio.Event(), {}

    async def patch_key(name):
        for count in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            await client.patch_memory(replica, memory_id, {"metadata_patch": {name: count}})
            keys[name] = count

    patches = asyncio.gather(patch_key("first"), patch_key("second"))
    try:
        await client.cluster.wait_until("a patch of each writer", lambda: len(keys) == 2)
        yield keys
    finally:
        is_finished.set()
        await patches


async def send_until_planned(client, replica, path, body):
    """Returns the first response that is final, or that reports outdated plans."""
    response = None

    async def is_planned():
        nonlocal response
        response = await client.send_once(replica, "POST", path, body, idempotency_key="k")
        return not response.is_retryable or "while it was planned" in str(response.body)

    await client.cluster.wait_until(f"a plan of the {path}", is_planned)
    return response


@pytest.mark.parametrize("patcher_index", [0, 1])
async def test_large_batch_commits_while_one_memory_is_patched(tmp_path, patcher_index):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await client.commit_batch(
            writer, [{"op": "put", "id": each, "text": TEXT + each} for each in MEMORY_IDS]
        )
        await cluster.wait_until_replicated()
        updates = [
            {"op": "update", "id": each, "metadata_patch": {"tag": each}} for each in MEMORY_IDS
        ]
        async with patch_repeatedly(client, cluster.replicas[patcher_index], "m500") as keys:
            response = await send_until_planned(client, writer, "batch", {"operations": updates})
        assert response.code == "ok"
        assert [receipt["id"] for receipt in response.body["receipts"]] == MEMORY_IDS

        await cluster.wait_until_replicated()
        page = await client.send_until_ok(cluster.replicas[1], "POST", "list", {"limit": 1000})
        actual = {each["id"]: (each["text"], each["metadata"]) for each in page["memories"]}
        expected = {each: (TEXT + each, {"tag": each}) for each in MEMORY_IDS}
        expected["m500"][1].update(keys)
        assert actual == expected


async def test_large_import_commits_while_one_memory_is_patched(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        for memory_id in ("m1", "m500"):
            await client.put_memory(writer, memory_id, "stored")
        body = {"memories": [{"id": each, "text": TEXT + each} for each in MEMORY_IDS]}
        async with patch_repeatedly(client, writer, "m500"):
            response = await send_until_planned(client, writer, "import", body)
        assert response.code == "ok"
        outcomes = dict(zip(MEMORY_IDS, response.body["outcomes"], strict=True))
        assert [outcomes.pop(each) for each in ("m1", "m500")] == ["different"] * 2
        # An import stores no receipt, so its repeat after a timeout has other outcomes.
        assert set(outcomes.values()) in ({"created"}, {"unchanged"})

        page = await client.send_until_ok(writer, "POST", "list", {"limit": 1000})
        expected = {each: TEXT + each for each in outcomes} | {"m1": "stored", "m500": "stored"}
        assert {each["id"]: each["text"] for each in page["memories"]} == expected


async def test_batch_with_many_updates_of_a_patched_memory_commits(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(writer, "m", TEXT)
        updates = [{"op": "update", "id": "m", "metadata_patch": {"tag": 1}}] * 1000
        async with patch_repeatedly(client, writer, "m"):
            response = await send_until_planned(client, writer, "batch", {"operations": updates})
        assert response.code == "ok"
