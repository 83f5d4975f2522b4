"""Late attempts, concurrent updates, lost writes, and a replica without peers."""

import signal

from tools.blackbox.driver.faults import partition_links
from tools.blackbox.tests.scenario import (
    ASSISTANT,
    create_delete,
    create_erase,
    create_patch,
    create_put,
    create_session,
    create_write,
    get_code,
    get_until,
    isolate_region,
    run_scenario,
    write_until,
)
from tools.harness.recording import parse_token_timestamp


async def test_late_attempts_do_not_undo_later_writes(tmp_path):
    add = {"op": "add", "text": "added", "metadata": {}}
    # Each case has a write, the write that follows it, and the texts that must remain.
    cases = {
        "put": (create_put("a", "first"), create_put("a", "second"), ["second"]),
        "deleted": (create_put("a", "first"), create_delete("a"), []),
        "delete": (create_delete("a"), create_put("a", "second"), ["second"]),
        "erase": (create_erase(), create_put("a", "second"), ["second"]),
        "add": (create_write("add", [add]), create_erase(), []),
        "opaque": (create_write("add", [add]), create_erase(), []),
    }
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        late_replica, _, replica, _ = cluster.replicas
        session = create_session(cluster)
        with isolate_region(cluster, "r1"):
            for name, (write, later_write, _) in cases.items():
                write.assistant = later_write.assistant = f"scripted-{name}"
                write.timestamp = None if name == "opaque" else session.choose_timestamp()
                await write_until(cluster, replica, write, session=session)
                await write_until(cluster, replica, later_write, session=session)
                assert not (await write_until(cluster, late_replica, write)).get("replayed")
        await cluster.wait_until_replicated()
        actual = {}
        for name in cases:
            path = f"/v1/assistants/scripted-{name}/list"
            page = await cluster.post_until_accepted(late_replica, path)
            actual[name] = [memory["text"] for memory in page["memories"]]
        assert actual == {name: texts for name, (_, _, texts) in cases.items()}


async def test_late_put_keeps_a_later_update_and_late_delete_reports_it(tmp_path):
    writes = {"a": create_put("a", "late"), "b": create_delete("b")}
    async with run_scenario(tmp_path, region_count=1, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        for memory_id, write in writes.items():
            session = create_session(cluster)
            await write_until(cluster, replica, create_put(memory_id, "first"))
            memory = await get_until(cluster, replica, memory_id, session=session)
            write.timestamp = parse_token_timestamp(session.token) + 1
            await write_until(cluster, replica, create_patch(memory, text="later", embedding=2))
            await write_until(cluster, replica, write)
            trace = await get_until(cluster, replica, memory_id, kind="trace")
            assert len(trace["conflicts"]) == 1
        assert (await get_until(cluster, replica, "a"))["text"] == "later"


async def test_concurrent_updates_merge_and_their_conflicts_are_reported(tmp_path):
    text, metadata = {"text": "new", "embedding": 2}, {"metadata": {"kind": "fact"}}
    updates = {
        "fields": (text, metadata),
        "keys": ({"metadata_patch": {"left": 1}}, {"metadata_patch": {"right": 2}}),
        "backfill": (text, {"embedding": 3}),
        "texts": (text, {"text": "newer", "embedding": 3}),
    }
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        left, _, right, _ = cluster.replicas
        results = {}
        for memory_id, fields in updates.items():
            await write_until(cluster, left, create_put(memory_id, "old"))
            memory = await get_until(cluster, right, memory_id)
            with isolate_region(cluster, "r1"):
                for replica, each in zip((left, right), fields, strict=True):
                    await write_until(cluster, replica, create_patch(memory, **each))
                    await get_until(cluster, replica, memory_id)
            await cluster.wait_until_replicated()
            await get_until(cluster, right, memory_id, kind="trace")
            merged = await get_until(cluster, left, memory_id, kind="get_embedding")
            results[memory_id] = merged["text"], merged["metadata"]
            assert results["fields"] == ("new", {"kind": "fact"})
        assert results["keys"] == ("old", {"left": 1, "right": 2})
        event = await create_session(cluster).send_read("conflicts", left.name, [ASSISTANT], {})
        assert sorted(each["id"] for each in event["response"]["conflicts"]) == [
            "backfill",
            "texts",
        ]


async def test_session_is_told_once_that_its_write_was_lost(tmp_path):
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        survivor, _, *region = cluster.replicas
        session = create_session(cluster)
        await write_until(cluster, survivor, create_put("kept", "text"), session=session)
        with isolate_region(cluster, "r2"):
            receipt = await write_until(
                cluster, region[0], create_put("a", "lost"), session=session
            )
            cluster.recorder.record_control("destroyed_entry", **receipt)
            for replica in region:
                await replica.kill()
            for replica in region:
                await cluster.restart_without_data(replica)
            await get_until(cluster, survivor, "a", "behind_token", session)
        await get_until(cluster, survivor, "a", "session_write_lost", session)
        for replica in cluster.replicas:
            await get_until(cluster, replica, "kept", session=session)
            await get_until(cluster, replica, "a", "not_found", session)


async def test_attempt_with_an_opaque_key_is_refused_after_a_pause(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        paused, other, _ = cluster.replicas
        session = create_session(cluster)
        write = create_put("a", "first")
        paused.send_signal(signal.SIGSTOP)
        await cluster.wait_until_unreachable(other, paused)
        assert get_code(await session.send_attempt(write, paused.name, {})) == "no_response"
        await write_until(cluster, other, write, session=session)
        await write_until(cluster, other, create_put("a", "second"), session=session)
        await cluster.resume_replica(paused)
        await write_until(cluster, paused, create_put("b", "after the queued attempt"))
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert (await get_until(cluster, replica, "a"))["text"] == "second"


async def test_isolated_replica_refuses_writes_and_serves_reads(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        isolated, *peers = cluster.replicas
        session = create_session(cluster)
        await write_until(cluster, isolated, create_put("a", "before"), session=session)
        with partition_links(cluster, cluster.get_boundary_links([isolated])):
            for peer in peers:
                await cluster.wait_until_unreachable(isolated, peer)
            await write_until(cluster, isolated, create_put("a", "refused"), "no_peer")
            await write_until(cluster, peers[0], create_put("a", "during"), session=session)
            assert (await get_until(cluster, isolated, "a"))["text"] == "before"
            await get_until(cluster, isolated, "a", "behind_token", session)
        assert (await get_until(cluster, isolated, "a", session=session))["text"] == "during"
