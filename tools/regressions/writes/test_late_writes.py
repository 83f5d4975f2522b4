"""A write whose key is older than a held update, or as old as a held put."""

import os
import uuid

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import (
    DIMENSION,
    ApiClient,
    format_timestamped_key,
    purge_replicas,
    run_cluster,
)

DISTANT_REGIONS = {"region_count": 2, "replicas_per_region": 2, "region_delay_s": 0.2}


async def update_text(client, replica, memory_id, text):
    etag = (await client.get_memory(replica, memory_id))["etag"]
    return await client.patch_memory(replica, memory_id, {"text": text}, if_match=etag)


async def list_conflicts(client, replica):
    """Returns the sequences of each loser and its winner."""
    page = await client.send_until_ok(replica, "GET", f"/v1/conflicts?assistant={client.assistant}")
    return [(each["lost"]["sequence"], each["winner"]["sequence"]) for each in page["conflicts"]]


async def fetch_time(client, replica):
    return (await client.send_until_final(replica, "GET", "/v1/status")).server_time


async def test_late_put_keeps_the_fields_of_later_updates(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (replica, peer) = ApiClient(cluster), cluster.replicas
        await client.put_memory(replica, "m", "first", {"old": 1})
        key = await client.create_timestamped_key(replica)
        update = await update_text(client, replica, "m", "later")
        patch = await client.patch_memory(replica, "m", {"metadata_patch": {"pinned": True}})
        put = await client.put_memory(replica, "m", "late", {"new": 1}, idempotency_key=key)

        memory = await client.get_memory(peer, "m", token=put["token"])
        assert (memory["text"], memory["metadata"]) == ("later", {"new": 1, "pinned": True})
        assert put["superseded"]
        expected = [(put["sequence"], each["sequence"]) for each in (update, patch)]
        assert await list_conflicts(client, peer) == expected
        trace = await client.send_until_ok(peer, "GET", "memories/m/trace")
        writers = [trace["fields"][name]["sequence"] for name in ("text", "metadata")]
        assert writers == [update["sequence"], put["sequence"]]


async def test_late_batch_keeps_updates_only_of_the_ids_that_it_does_not_delete(tmp_path):
    operations = [
        {"op": "delete", "id": "recreated"},
        {"op": "put", "id": "recreated", "text": "late"},
        {"op": "put", "id": "kept", "text": "late"},
        {"op": "update", "id": "kept", "metadata_patch": {"pinned": True}},
        {"op": "put", "id": "deleted", "text": "late"},
        {"op": "delete", "id": "deleted"},
    ]
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for memory_id in ("kept", "deleted", "recreated"):
            await client.put_memory(replica, memory_id, "first")
        key = await client.create_timestamped_key(replica)
        updates = {
            (await update_text(client, replica, memory_id, "later"))["sequence"]
            for memory_id in ("kept", "deleted", "recreated")
        }

        for _ in range(2):
            response = await client.commit_batch(replica, operations, idempotency_key=key)
            assert len(response["receipts"]) == len(operations)
        memory = await client.get_memory(replica, "kept")
        assert (memory["text"], memory["metadata"]) == ("later", {"pinned": True})
        assert (await client.get_memory(replica, "recreated"))["text"] == "late"
        assert sorted(await client.list_ids(replica)) == ["kept", "recreated"]
        assert len({lost for lost, _ in await list_conflicts(client, replica)} & updates) == 2


async def test_update_that_a_late_write_removes_is_reported(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        late_requests = {
            "delete": ("DELETE", "memories/m", None),
            "erase": ("POST", "erase", {"assistant": "erase"}),
            "put": ("PUT", "memories/m", {"text": "late"}),
            "text": (
                "POST",
                "batch",
                {"operations": [{"op": "update", "id": "m", "text": "late"}]},
            ),
        }
        for assistant, request in late_requests.items():
            client = ApiClient(cluster, assistant)
            await client.put_memory(replica, "m", "first")
            key = await client.create_timestamped_key(replica)
            batch = await client.commit_batch(
                replica, [{"op": "update", "id": "m", "embedding": None}]
            )
            response = await client.commit_write(replica, *request, idempotency_key=key)

            [update], [late] = batch["receipts"], response.get("receipts", [response])
            assert not late.get("superseded"), assistant
            assert await list_conflicts(client, replica) == [(update["sequence"], late["sequence"])]


async def test_key_with_the_time_of_another_request_is_refused(tmp_path):
    update = {"op": "update", "id": "m", "metadata_patch": {"pinned": True}}
    requests = {
        "batch": ("POST", "batch", {"operations": [update, {"op": "delete", "id": "m"}]}),
        "delete": ("DELETE", "memories/m", None),
        "erase": ("POST", "erase", {"assistant": "erase"}),
        "filter": ("POST", "delete", {"filter": {"kind": "note"}}),
    }
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        for assistant, request in requests.items():
            client = ApiClient(cluster, assistant)
            first_key, second_key = map(
                format_timestamped_key, [await fetch_time(client, replica)] * 2
            )
            await client.put_memory(
                replica, "m", "first", {"kind": "note"}, idempotency_key=first_key
            )
            response = await client.send_until_final(replica, *request, idempotency_key=second_key)
            assert response.code == "invalid_timestamp", assistant

            suggested_key = format_timestamped_key(response.body["error"]["timestamp"])
            await client.commit_write(replica, *request, idempotency_key=suggested_key)
            assert await client.list_ids(replica) == []


async def test_attempts_with_an_opaque_key_and_one_key_time_are_one_write(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        key_time = str(await fetch_time(client, local))
        for key, time in [
            (None, key_time),
            (format_timestamped_key(key_time), key_time),
            ("k", "now"),
        ]:
            response = await client.send_until_final(
                local, "DELETE", "memories/m", idempotency_key=key, key_time=time
            )
            assert response.code == "invalid_request"

        options = {"idempotency_key": uuid.uuid4().hex, "key_time": key_time}
        assert await repeat_put_after_delete(client, local, remote, options) is None


@mark_known_issue("A replica that lacks the first attempt takes an opaque key for a new write.")
async def test_repeat_with_an_opaque_key_alone_undoes_no_delete(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        memory = await repeat_put_after_delete(client, local, remote, {"idempotency_key": "k"})
        with check_promise():
            assert memory is None


async def repeat_put_after_delete(client, local, remote, options):
    with isolate_region(client.cluster, remote.region):
        await client.put_memory(local, "m", "first", **options)
        await client.delete_memory(local, "m")
        await client.put_memory(remote, "m", "first", **options)
    await client.cluster.wait_until_replicated()
    return await client.get_memory(local, "m")


@mark_known_issue("A put wins over a later update that its replica lacked.")
async def test_late_put_keeps_an_update_that_its_replica_lacks(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first")
        await cluster.wait_until_replicated()
        key = await client.create_timestamped_key(local)
        with isolate_region(cluster, "r2"):
            update = await update_text(client, local, "m", "later")
            put = await client.put_memory(remote, "m", "late", idempotency_key=key)
        await cluster.wait_until_replicated()

        text = (await client.get_memory(local, "m"))["text"]
        is_reported = (update["sequence"], put["sequence"]) in await list_conflicts(client, local)
        assert text == "later" or is_reported
        with check_promise():
            assert text == "later"


@mark_known_issue("Two replicas can each accept one of two keys with the same time.")
async def test_update_does_not_undo_a_concurrent_delete_with_the_time_of_its_put(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        put_key, delete_key = map(format_timestamped_key, [await fetch_time(client, local)] * 2)
        with isolate_region(cluster, "r2"):
            await client.put_memory(local, "m", "first", idempotency_key=put_key)
            await client.delete_memory(remote, "m", idempotency_key=delete_key)
            await update_text(client, local, "m", "later")
        await cluster.wait_until_replicated()

        memory = await client.get_memory(remote, "m")
        with check_promise():
            assert memory is None


async def test_late_delete_by_filter_keeps_a_memory_that_its_first_attempt_kept(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first", {"kind": "draft"})
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await client.patch_memory(local, "m", {"metadata_patch": {"kind": "note"}})
            key, body = await client.create_timestamped_key(local), {"filter": {"kind": "draft"}}
            await client.commit_write(local, "POST", "delete", body, idempotency_key=key)
            repeat = await client.send_once(remote, "POST", "delete", body, idempotency_key=key)
        await client.commit_write(remote, "POST", "delete", body, idempotency_key=key)
        await cluster.wait_until_replicated()

        memory_ids = await client.list_ids(local)
        with check_promise():
            assert (repeat.code, memory_ids) == ("no_peer", ["m"])


async def test_delete_by_filter_covers_a_write_in_flight_from_another_region(tmp_path):
    async with run_cluster(tmp_path, **DISTANT_REGIONS) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await cluster.wait_until_connected()
        await client.put_memory(local, "m", "first", {"kind": "draft"})
        response = await client.commit_write(
            remote, "POST", "delete", {"filter": {"kind": "draft"}}
        )
        assert response["deleted_count"] == 1 or response.get("unreached_replicas")


async def test_repeated_delete_by_filter_is_accepted_while_one_member_is_down(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        client, (replica, _, stopped) = ApiClient(cluster), cluster.replicas
        await client.put_memory(replica, "m", "first", {"kind": "draft"})
        await stopped.kill()
        key, body = await client.create_timestamped_key(replica), {"filter": {"kind": "draft"}}
        response = await client.commit_write(replica, "POST", "delete", body, idempotency_key=key)
        assert (response["deleted_count"], response["unreached_replicas"]) == (1, [stopped.name])


async def test_repeated_delete_by_filter_waits_for_the_delete_that_it_relied_on(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, peer, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first", {"kind": "draft"})
        await cluster.wait_until_replicated()
        request = ("POST", "delete", {"filter": {"kind": "draft"}})
        options = {"idempotency_key": "k", "durability": "region"}
        links = cluster.get_boundary_links(cluster.get_region("r2"))
        with cluster.network.limit_bandwidth(links, 50_000):
            for index in range(50):
                await client.put_memory(peer, f"backlog-{index}", os.urandom(30_000).hex())
            deletion = await client.delete_memory(peer, "m")
            await cluster.wait_until_replicated([local, peer])
            for _ in range(3):
                response = await client.send_once(local, *request, **options)
                statuses = await cluster.fetch_statuses(cluster.get_region("r2"))
                sequence = max(each["durable"].get(deletion["origin"], 0) for each in statuses)
                assert response.is_retryable or sequence >= deletion["sequence"]
        token = (await client.commit_write(local, *request, **options))["token"]
        assert await client.get_memory(remote, "m", token=token) is None


async def test_expired_add_of_a_deleted_memory_is_refused(tmp_path):
    async with run_cluster(
        tmp_path, replicas_per_region=2, tuning={"history_retention_seconds": 1}
    ) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        request = ("POST", "memories", {"text": "secret"})
        receipt = await client.commit_write(replica, *request, idempotency_key="k")
        await client.delete_memory(replica, receipt["id"])

        async def is_repeat_refused():
            await purge_replicas(cluster)
            response = await client.send_until_final(replica, *request, idempotency_key="k")
            assert await client.list_ids(replica) == []
            return response.code == "idempotency_conflict"

        await cluster.wait_until("the expiry of the key", is_repeat_refused)


async def test_late_put_without_embedding_is_refused_despite_a_later_patch(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        body = {"text": "first", "embedding": [1.0] * DIMENSION}
        await client.commit_write(replica, "PUT", "memories/m", body)
        key = await client.create_timestamped_key(replica)
        await client.patch_memory(replica, "m", {"metadata_patch": {"pinned": True}})
        response = await client.send_until_final(
            replica, "PUT", "memories/m", {"text": "late"}, idempotency_key=key
        )
        assert response.code == "embedding_mismatch"


async def test_late_write_of_the_same_text_keeps_a_later_embedding(tmp_path):
    embedding = [1.0] * DIMENSION
    operations = {
        "built-in": {"op": "put"},
        "put": {"op": "put", "embedding": [-1.0] * DIMENSION},
        "update": {"op": "update", "embedding": [-1.0] * DIMENSION},
    }
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        for assistant, operation in operations.items():
            client, replica = ApiClient(cluster, assistant), cluster.replicas[0]
            etag = (await client.put_memory(replica, "m", "first"))["etag"]
            key = await client.create_timestamped_key(replica)
            update = await client.patch_memory(
                replica, "m", {"embedding": embedding}, if_match=etag
            )
            batch = [operation | {"id": "m", "text": "first", "metadata": {"late": True}}]
            [late] = (await client.commit_batch(replica, batch, idempotency_key=key))["receipts"]

            memory = await client.get_memory(replica, "m?include_embedding=true")
            assert (memory["embedding"], memory["metadata"]) == (embedding, {"late": True})
            assert late["superseded"], assistant
            assert await list_conflicts(client, replica) == [(late["sequence"], update["sequence"])]


async def test_kept_update_that_a_session_replaces_knowingly_is_not_reported(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first")
        key = await client.create_timestamped_key(local)
        update = await client.patch_memory(local, "m", {"metadata_patch": {"pinned": True}})
        await cluster.wait_until_replicated()
        # The put needs an answer from r2. The links pass that request, but not the whole batch.
        links = cluster.get_inbound_links(cluster.get_region("r2"))
        cluster.network.silence_links(links, after_bytes=1 << 19)
        texts = {"m": "late"} | {str(index): os.urandom(8192).hex() for index in range(64)}
        operations = [{"op": "put", "id": id, "text": text} for id, text in texts.items()]
        put = (await client.commit_batch(local, operations, idempotency_key=key))["receipts"][0]
        with isolate_region(cluster, "r2"):
            assert (await client.get_memory(remote, "m"))["text"] == "first"
            await client.put_memory(remote, "m", "last", token=update["token"])
        await cluster.wait_until_replicated()
        assert {lost for lost, _ in await list_conflicts(client, local)} == {put["sequence"]}


async def test_kept_update_that_a_late_delete_removes_is_named_as_the_loser(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "m", "first")
        put_key, delete_key = [await client.create_timestamped_key(replica) for _ in range(2)]
        update = await update_text(client, replica, "m", "later")
        await client.put_memory(replica, "m", "late", idempotency_key=put_key)
        delete = await client.delete_memory(replica, "m", idempotency_key=delete_key)
        conflicts = await list_conflicts(client, replica)
        with check_promise():
            assert (update["sequence"], delete["sequence"]) in conflicts
