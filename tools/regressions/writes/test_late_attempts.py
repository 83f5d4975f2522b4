"""Late attempts that meet an erase, a delete or a later put."""

import pytest

from tools.regressions.known_issues import check_promise
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient, format_timestamped_key, run_cluster


@pytest.mark.parametrize("is_same_session", [True, False])
async def test_repeated_put_keeps_no_update_of_a_removed_memory(tmp_path, is_same_session):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        local, _, remote, _ = cluster.replicas
        clients = [ApiClient(cluster, assistant) for assistant in ("erase", "delete")]
        etags = [(await each.put_memory(local, "m", "secret"))["etag"] for each in clients]
        repeats = []
        async with partition_regions(cluster):
            for client, etag in zip(clients, etags, strict=True):
                if client.assistant == "erase":
                    removal = await client.erase_assistant(local)
                else:
                    removal = await client.delete_memory(local, "m")
                key = await client.create_timestamped_key(local)
                options = {"idempotency_key": key, "token": is_same_session and removal["token"]}
                await client.put_memory(local, "m", "new", **options)
                await wait_for_later_time(cluster, remote, local)
                await client.patch_memory(remote, "m", {"text": "secret, edited"}, if_match=etag)
                request = "PUT", "memories/m", {"text": "new", "metadata": {}}
                response = await client.send_once(remote, *request, **options)
                assert response.code == ("behind_token" if is_same_session else "no_peer")
                repeats.append((client, options))
        for client, options in repeats:
            await client.commit_write(remote, *request, **options)
        texts = [(await client.get_memory(local, "m"))["text"] for client in clients]
        with check_promise():
            assert texts == ["new", "new"]


async def test_repeated_delete_by_filter_keeps_a_put_after_its_response(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "other", "text")
        status = await client.send_until_final(replica, "GET", "/v1/status")
        key = format_timestamped_key(status.server_time + 490_000_000)
        request = (replica, "POST", "delete", {"filter": {"kind": "note"}})
        response = await client.commit_write(*request, idempotency_key=key)
        await client.put_memory(replica, "m", "later", {"kind": "note"}, token=response["token"])
        await client.commit_write(*request, idempotency_key=key)
        ids = await client.list_ids(replica)
        with check_promise():
            assert ids == ["m", "other"]


async def test_erase_removes_the_import_of_its_session_or_is_refused(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_timestamped_key(replica)
        body = {"memories": [{"id": "m", "text": "secret"}]}
        # The session gets only the last response.
        for _ in range(2):
            token = (await client.commit_write(replica, "POST", "import", body))["token"]
        erase = await client.send_until_final(
            replica, "POST", "erase", {"assistant": "ada"}, idempotency_key=key, token=token
        )
        ids = await client.list_ids(replica)
        with check_promise():
            assert erase.code == "invalid_timestamp" or ids == []


async def test_retry_of_stored_put_is_accepted_after_an_erase_and_an_import(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        request = "PUT", "memories/m", {"text": "put"}
        async with partition_regions(cluster):
            key = await client.create_timestamped_key(local)
            await client.commit_write(local, *request, idempotency_key=key)
            await wait_for_later_time(cluster, remote, local)
            await client.erase_assistant(remote)
            body = {"memories": [{"id": "m", "text": "imported"}]}
            await client.commit_write(remote, "POST", "import", body)
            retry = await client.send_until_final(remote, *request, idempotency_key=key)
        assert (await client.commit_write(remote, *request, idempotency_key=key))["replayed"]
        assert retry.code == "ok"


async def test_erased_put_hides_no_later_import(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_timestamped_key(replica)
        await client.erase_assistant(replica)
        body = {"memories": [{"id": "m", "text": "imported"}]}
        assert (await client.commit_write(replica, "POST", "import", body))["outcomes"] == [
            "erased"
        ]
        assert await client.list_ids(replica) == []
        await client.commit_write(replica, "POST", "import", body | {"overwrite": True})
        await client.put_memory(replica, "m", "late", idempotency_key=key)
        assert (await client.get_memory(replica, "m"))["text"] == "imported"
