"""The writes that only obsolete disks held had no way back into their cluster."""

import pytest

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.erasure.test_tombstone_retention import (
    DELETED_ID,
    TUNING,
    delete_until_dropped,
    wait_until_obsolete,
)
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, kill_replicas, run_cli, run_cluster

EXPIRY = "2100-01-01T00:00:00Z"


async def swap_disks(replicas):
    """Exchanges each data directory with a spare one. A rename keeps a disk's identity."""
    await kill_replicas(replicas)
    for replica in replicas:
        data, spare = replica.data_directory, replica.directory / "spare"
        spare.mkdir(exist_ok=True)
        previous = data.rename(replica.directory / "previous")
        spare.rename(data)
        previous.rename(spare)
        replica.start()


async def update_text(client, replica, memory_id, text):
    etag = (await client.get_memory(replica, memory_id))["etag"]
    await client.patch_memory(replica, memory_id, {"text": text}, if_match=etag)


async def write_memories(client, replicas, prefix):
    """Returns the texts that the writes must leave, by id."""
    first, second = replicas
    body = {"text": "added", "expires_at": EXPIRY}
    added = await client.commit_write(first, "POST", "memories", body)
    await client.put_memory(first, f"{prefix}-put", "put", {"level": 1})
    body = {"memories": [{"id": f"{prefix}-import", "text": "imported"}]}
    await client.send_until_ok(first, "POST", "import", body)
    await client.cluster.wait_until_replicated(replicas)
    ids = added["id"], f"{prefix}-put", f"{prefix}-import"
    for memory_id in ids:
        await update_text(client, second, memory_id, f"updated {memory_id}")
    await client.patch_memory(first, f"{prefix}-shared", {"metadata_patch": {"level": 2}})
    await update_text(client, first, DELETED_ID, "revived")
    await client.delete_memory(first, f"{prefix}-deleted")
    await client.cluster.wait_until_replicated(replicas)
    return {memory_id: f"updated {memory_id}" for memory_id in ids}


async def test_obsolete_disks_hand_over_their_writes_and_revive_nothing(tmp_path):
    options = {"region_count": 2, "replicas_per_region": 2, "tuning": TUNING}
    async with run_cluster(tmp_path, **options) as cluster:
        client, member, old = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        for memory_id in DELETED_ID, "early-shared", "early-deleted", "late-shared", "late-deleted":
            await client.put_memory(member, memory_id, "tea")
        erased = ApiClient(cluster, "bob")
        await erased.put_memory(member, "earlier", "tea")
        await cluster.wait_until_replicated()
        # These writes end up below the horizon, as all do if wall clocks hide the age of a disk.
        with isolate_region(cluster, "r2"):
            expected = await write_memories(client, old, "early")
            await erased.erase_assistant(old[0])
            await swap_disks(old)
        await erased.put_memory(member, "later", "coffee")
        await update_text(client, member, "late-shared", "coffee")
        await delete_until_dropped(cluster)
        with isolate_region(cluster, "r2"):
            for replica in old:
                replica.set_tuning(TUNING | {"tombstone_retention_seconds": 3600})
            await swap_disks(old)
            expected |= await write_memories(client, old, "late")
            receipt = await client.put_memory(old[0], "last", "water")
            expected |= {"last": "water", "early-shared": "tea", "late-shared": "coffee"}
        for replica in old:
            await wait_until_obsolete(cluster, replica, "--hand-over")
            replica.set_tuning(TUNING)

        current_path, old_paths = tmp_path / "current", [tmp_path / each.name for each in old]
        await cluster.run_until_success(member, "backup", "create", current_path)
        for replica, path in zip(old, old_paths, strict=True):
            await cluster.run_until_success(replica, "backup", "create", path, "--allow-stale")
        await kill_replicas(old)
        for replica in old:
            await replica.delete_data()
        arguments = "restore", "replica", current_path, f"--config={old[0].config_path}"
        hand_overs = [f"--hand-over={path}" for path in old_paths]
        result = await run_cli(cluster, None, *arguments, *hand_overs, "--unverified=create")
        assert result.returncode == 0, result.stderr
        # These are the early add, the early put and both imports.
        assert "created 4 memories that the cluster may have deleted" in result.stderr
        assert f'replaced 1 of their memories, which stay as they are:\n  "ada" "{DELETED_ID}"' in (
            result.stderr
        )
        for replica in old:
            replica.start()
        await cluster.wait_until_replicated()

        async def check_replicas():
            for replica in cluster.replicas:
                page = await client.send_until_ok(replica, "POST", "list", token=receipt["token"])
                memories = {memory["id"]: memory for memory in page["memories"]}
                assert {key: each["text"] for key, each in memories.items()} == expected
                for prefix in "early", "late":
                    assert memories[f"{prefix}-shared"]["metadata"] == {"level": 2}
                    assert memories[f"{prefix}-put"]["metadata"] == {"level": 1}
                assert [each.get("expires_at") for each in memories.values()].count(EXPIRY) == 2
                assert await erased.list_ids(replica) == ["later"]
                assert not replica.find_files(b"revived")
                audit = await cluster.post_until_accepted(replica, "/v1/audit")
                assert audit["violations"] == []

        await check_replicas()
        # The copies take updates and deletes, and the horizon advances past them.
        await update_text(client, member, "early-put", "milk")
        await client.delete_memory(member, "early-import")
        expected["early-put"] = "milk"
        del expected["early-import"]
        await client.put_memory(member, DELETED_ID, "tea")
        await delete_until_dropped(cluster)
        await cluster.restart_without_data(member)
        await check_replicas()


@pytest.mark.parametrize("is_shared", [True, False])
async def test_an_old_put_revives_no_memory_whose_delete_is_dropped(tmp_path, is_shared):
    options = {"region_count": 2, "replicas_per_region": 2, "tuning": TUNING}
    async with run_cluster(tmp_path, **options) as cluster:
        client, member, old = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        if is_shared:
            await client.put_memory(member, DELETED_ID, "tea")
        await client.put_memory(member, "put-again", "tea")
        await client.delete_memory(member, "put-again")
        await cluster.wait_until_replicated()
        old_path, current_path = tmp_path / "old", tmp_path / "current"
        with isolate_region(cluster, "r2"):
            for memory_id in DELETED_ID, "put-again":
                await client.put_memory(old[0], memory_id, "coffee")
            await cluster.run_until_success(old[0], "backup", "create", old_path, "--allow-stale")
            await swap_disks(old)
        await delete_until_dropped(cluster)
        await cluster.run_until_success(member, "backup", "create", current_path)
        await old[0].kill()
        await old[0].delete_data()
        arguments = ["restore", "replica", current_path, f"--config={old[0].config_path}"]
        arguments.append(f"--hand-over={old_path}")
        refusal = await run_cli(cluster, None, *arguments)
        assert refusal.returncode != 0
        unverified_ids = ["put-again"] if is_shared else [DELETED_ID, "put-again"]
        lines = "".join(f'\n  "ada" "{memory_id}"' for memory_id in unverified_ids)
        assert f"deletes that you know of:{lines}" in refusal.stderr

        # A shared version proves the delete, so that memory stays deleted with either policy.
        policy, expected_ids = ("create", ["put-again"]) if is_shared else ("omit", [])
        result = await run_cli(cluster, None, *arguments, f"--unverified={policy}")
        assert result.returncode == 0, result.stderr
        assert f"may have deleted:{lines}" in result.stderr
        assert (f'stay as they are:\n  "ada" "{DELETED_ID}"' in result.stderr) == is_shared
        old[0].start()
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == expected_ids


@mark_known_issue("the members accept no entry of an obsolete disk")
async def test_write_of_obsolete_disks_arrives_without_a_hand_over(tmp_path):
    options = {"region_count": 2, "replicas_per_region": 2, "tuning": TUNING}
    async with run_cluster(tmp_path, **options) as cluster:
        client, member, old = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        await client.put_memory(member, DELETED_ID, "tea")
        await cluster.wait_until_replicated()
        await swap_disks(old)
        await delete_until_dropped(cluster)
        with isolate_region(cluster, "r2"):
            for replica in old:
                replica.set_tuning(TUNING | {"tombstone_retention_seconds": 3600})
            await swap_disks(old)
            await client.put_memory(old[0], "last", "water")
        await wait_until_obsolete(cluster, old[0], "--hand-over")
        with check_promise():
            assert "last" in await client.list_ids(member)
