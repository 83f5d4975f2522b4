"""An import undoes no later write, and reports what it did."""

import json

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.partitions import partition_regions
from tools.regressions.support import ASSISTANT, DIMENSION, ApiClient, run_cli, run_cluster


async def import_texts(cluster, texts, invalid_suffix=""):
    """Imports one id several times, each in a batch of its own."""
    padding = [{"id": f"padding-{index}", "text": "x" * 60_000} for index in range(3)]
    memories = [each for text in texts for each in [{"id": "m", "text": text}, *padding]]
    lines = "".join(json.dumps({"assistant": ASSISTANT, **each}) + "\n" for each in memories)
    result = await run_cli(
        cluster, cluster.replicas[0], "import", "-", stdin=lines + invalid_suffix
    )
    assert result.returncode == (1 if invalid_suffix else 0), result.stderr
    await cluster.wait_until_replicated()
    memory = await ApiClient(cluster).get_memory(cluster.replicas[0], "m")
    return memory["text"], memory["etag"]


async def test_repeated_import_writes_no_outdated_line(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        text, etag = await import_texts(cluster, ["Oslo", "Paris", "Oslo"])
        assert text == "Oslo"
        assert await import_texts(cluster, ["Oslo", "Paris", "Oslo"]) == (text, etag)
        assert await import_texts(cluster, ["Oslo", "Paris"], '{"id": "m') == (text, etag)
        text, _ = await import_texts(cluster, ["Oslo", "Paris", "Oslo", "Bern", "Rome"])
        assert text == "Rome"


async def test_superseded_overwrite_is_reported_as_different(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "n", "first")
        key = await client.create_timestamped_key(replica)
        await client.patch_memory(replica, "n", {"metadata_patch": {"pinned": True}})
        await client.put_memory(replica, "m", "later")
        body = {"memories": [{"id": id_, "text": "late"} for id_ in "mn"], "overwrite": True}
        response = await client.commit_write(replica, "POST", "import", body, idempotency_key=key)
        assert response["outcomes"] == ["different", "replaced"]


async def test_replacing_import_accepts_metadata_of_the_size_of_a_merge(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        line = {"id": "m", "text": "first"}
        await client.commit_write(replica, "POST", "import", {"memories": [line]})
        etag = (await client.get_memory(replica, "m"))["etag"]
        line |= {"metadata": {"a": "x" * 40_000, "b": "x" * 40_000}, "replaces": etag}
        response = await client.commit_write(replica, "POST", "import", {"memories": [line]})
        assert response["outcomes"] == ["replaced"]


async def test_replacing_import_loses_to_an_update_of_the_embedding(tmp_path):
    embedding = [1.0] * DIMENSION
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        line = {"id": "m", "text": "first", "metadata": {"number": 1}}
        await client.commit_write(local, "POST", "import", {"memories": [line]})
        await cluster.wait_until_replicated()
        first = await client.get_memory(local, "m")
        with isolate_region(cluster, "r2"):
            line |= {"text": "second", "metadata": {"number": 2}, "replaces": first["etag"]}
            await client.commit_write(remote, "POST", "import", {"memories": [line]})
            await client.patch_memory(local, "m", {"embedding": embedding}, if_match=first["etag"])
        await cluster.wait_until_replicated()

        memory = await client.get_memory(remote, "m?include_embedding=true")
        assert (memory["text"], memory["embedding"]) == ("first", embedding)
        assert memory["metadata"] == {"number": 1}
        trace = await client.send_until_ok(remote, "GET", "memories/m/trace")
        assert trace["fields"]["text"] == {name: first[name] for name in ("origin", "sequence")}
        assert [each["fields"] for each in trace["conflicts"]] == [
            ["text", "embedding", "metadata"]
        ]


async def test_attempts_of_an_embedding_for_two_imported_texts_keep_the_later_text(tmp_path):
    update = {"op": "update", "id": "m", "embedding": [1.0] * DIMENSION}
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        line = {"id": "m", "text": "first"}
        await client.commit_write(local, "POST", "import", {"memories": [line]})
        await cluster.wait_until_replicated()
        line |= {"text": "second", "replaces": (await client.get_memory(local, "m"))["etag"]}
        with isolate_region(cluster, "r2"):
            await client.commit_write(local, "POST", "import", {"memories": [line]})
            key = await client.create_timestamped_key(local)
            responses = [
                await client.commit_batch(each, [update], idempotency_key=key)
                for each in (local, remote)
            ]
        await cluster.wait_until_replicated()
        assert len({each["receipts"][0]["etag"] for each in responses}) == 2
        assert (await client.get_memory(remote, "m"))["text"] == "second"


async def test_lost_text_of_an_import_is_reported(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.commit_write(local, "POST", "import", {"memories": [{"id": "m", "text": "1"}]})
        etag = (await client.get_memory(local, "m"))["etag"]
        async with partition_regions(cluster):
            memory = {"id": "m", "text": "2", "replaces": etag}
            await client.commit_write(local, "POST", "import", {"memories": [memory]})
            await client.commit_batch(local, [{"op": "update", "id": "m", "embedding": None}])
            await client.patch_memory(remote, "m", {"text": "3"}, if_match=etag)

        assert (await client.get_memory(local, "m"))["text"] == "3"
        trace = await client.send_until_ok(local, "GET", "memories/m/trace")
        assert any("text" in conflict["fields"] for conflict in trace["conflicts"])
