"""Log compaction: erasure from the files, and replicas that miss a compaction."""

import asyncio
import hashlib

import pytest

from tools.blackbox.driver.faults import partition_links
from tools.blackbox.driver.observer import fetch_log_page
from tools.blackbox.embeddings import generate_embedding
from tools.blackbox.tests.scenario import (
    ASSISTANT,
    KIB,
    add_memories,
    create_delete,
    create_put,
    create_session,
    create_write,
    get_until,
    repeat_until,
    run_load,
    run_scenario,
    wait_for_results,
    write_until,
)

TUNING = {"tail_bytes": 256 * KIB}


def create_marked_write(memory_id, assistant=ASSISTANT):
    """Returns a put whose text, metadata and vector occur in no other memory."""
    digest = hashlib.sha256(memory_id.encode()).hexdigest()
    body = {
        "text": digest[:16],
        "metadata": {digest[16:32]: digest[32:48]},
        "embedding": int(digest[48:60], 16),
    }
    return create_write("put", [{"op": "put", "id": memory_id, **body}], assistant)


def find_body_files(cluster, replica, write):
    """Maps each part of the body of `write` to the files of `replica` that contain it."""
    [operation] = write.operations
    [(key, value)] = operation["metadata"].items()
    vector = generate_embedding(operation["embedding"], cluster.options.dimension)
    patterns = {
        "text": operation["text"].encode(),
        "metadata key": key.encode(),
        "metadata value": value.encode(),
        "vector": vector[:8].astype("<f4").tobytes(),
    }
    return {name: replica.find_files(pattern) for name, pattern in patterns.items()}


def assert_stored(cluster, writes):
    for replica in cluster.replicas:
        for write in writes:
            files = find_body_files(cluster, replica, write)
            assert all(files.values()), f"{replica.name} has {write.operations} in {files}"


def list_remains(cluster, replicas, writes):
    return [
        f"{replica.name} has the {part} of {write.operations[0]['id']} in {files}"
        for replica in replicas
        for write in writes
        for part, files in find_body_files(cluster, replica, write).items()
        if files
    ]


def assert_erased(cluster, replicas, writes):
    assert not list_remains(cluster, replicas, writes)


async def compact_side(cluster, side):
    """A body stays while a member in contact lacks what superseded it, so the rest must be out."""
    for replica in side:
        for absent in set(cluster.replicas) - set(side):
            await cluster.wait_until_unreachable(replica, absent)
    await cluster.wait_until_replicated(side)
    await cluster.wait_until_recorded(side[0])
    await asyncio.gather(*map(cluster.compact_log, side))


async def assert_traceable(cluster, write, receipt):
    [operation] = write.operations
    expected = {name: operation[name] for name in ("id", "text", "metadata")}
    expected |= {name: receipt[name] for name in ("origin", "sequence")}
    for replica in cluster.replicas:
        trace = await get_until(cluster, replica, operation["id"], kind="trace")
        assert {name: trace["current"].get(name) for name in expected} == expected


async def write_and_remove(cluster, prefix, filler_count):
    """Removes one memory in each possible way, and returns the writes that created them."""
    writer, remover, *_ = cluster.replicas
    writes = [create_marked_write(f"{prefix}-{name}") for name in ("delete", "put", "filter")]
    writes.append(create_marked_write(f"{prefix}-erase", f"scripted-{prefix}"))
    for write in writes:
        await write_until(cluster, writer, write)
    await add_memories(cluster, writer, filler_count)
    await cluster.wait_until_replicated()
    assert_stored(cluster, writes)
    for removal in (
        create_delete(f"{prefix}-delete"),
        create_put(f"{prefix}-put", "replacement"),
        create_write("delete_by_filter", [], filter=writes[2].operations[0]["metadata"]),
        create_write("erase", [{"op": "erase"}], writes[3].assistant),
    ):
        await write_until(cluster, remover, removal)
    return writes


async def test_compaction_erases_dead_bodies_from_every_file(tmp_path):
    async with run_scenario(tmp_path, tuning=TUNING) as cluster:
        live = create_marked_write("live")
        receipt = await write_until(cluster, cluster.replicas[0], live)
        # The filler moves the first group into row and index files. The second is in the tails.
        dead = await write_and_remove(cluster, "flushed", filler_count=800)
        dead += await write_and_remove(cluster, "recent", filler_count=0)
        await compact_side(cluster, cluster.replicas)
        assert_erased(cluster, cluster.replicas, dead)

        # Idempotency keys outlast the bodies, also on a replica filled from a compacted log.
        await cluster.restart_without_data(cluster.replicas[0])
        await cluster.restart_without_data(cluster.replicas[1], "index")
        for replica in cluster.replicas:
            for write in dead:
                assert (await write_until(cluster, replica, write)).get("replayed")
        assert_erased(cluster, cluster.replicas, dead)
        assert_stored(cluster, [live])
        await assert_traceable(cluster, live, receipt)


async def test_dead_bodies_are_erased_without_a_request(tmp_path):
    tuning = TUNING | {"erasure_deadline_seconds": 6}
    async with run_scenario(tmp_path, tuning=tuning) as cluster:
        dead = await write_and_remove(cluster, "periodic", filler_count=400)
        await cluster.wait_until(
            "periodic erasure", lambda: not list_remains(cluster, cluster.replicas, dead)
        )


async def test_log_size_follows_the_live_data(tmp_path):
    segment_bytes = 128 * KIB
    tuning = TUNING | {"segment_bytes": segment_bytes, "history_retention_seconds": 1}
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        writer = cluster.replicas[0]

        async def write_all_memories():
            for group in range(10):
                puts = [create_put(f"{group}.{index}", "text").operations[0] for index in range(40)]
                await write_until(cluster, writer, create_write("batch", puts))
            await cluster.wait_until_recorded(writer)

        def get_log_bytes():
            return max(sum(each.get_file_sizes("log").values()) for each in cluster.replicas)

        await write_all_memories()
        live_bytes = (await cluster.wait_until_ready(writer))["counters"]["log_bytes"]
        for _ in range(10):
            await write_all_memories()
        await cluster.wait_until_replicated()
        await cluster.wait_until(
            "compacted log", lambda: get_log_bytes() <= 2 * live_bytes + segment_bytes
        )
        print(f"log bytes: {live_bytes} live, {get_log_bytes()} after 10 overwrites")


async def test_both_sides_of_a_partition_compact_and_serve_through_the_heal(tmp_path):
    async with (
        run_scenario(
            tmp_path, region_count=2, replicas_per_region=2, region_delay_s=0.02, tuning=TUNING
        ) as cluster,
        run_load(cluster, replicas=("r1-1", "r1-2"), operations_per_second=100) as first_load,
        run_load(cluster, replicas=("r2-1", "r2-2"), operations_per_second=100, seed=1) as load,
    ):
        sides = [(cluster.get_region("r1"), first_load), (cluster.get_region("r2"), load)]
        links = cluster.get_boundary_links(sides[0][0])
        dead = []
        with partition_links(cluster, links, is_reset=True):
            for side, side_load in sides:
                dead.append(create_marked_write(side[0].region))
                await write_until(cluster, side[0], dead[-1])
                await add_memories(cluster, side[0], 300)
                await wait_for_results(cluster, side_load, "write", count=100)
                await write_until(cluster, side[0], create_delete(side[0].region))
                await compact_side(cluster, side)
                assert_erased(cluster, side, dead)

        # The replay stops between a put that has lost its body and the delete that follows it.
        receiver, session = cluster.replicas[-1], create_session(cluster)

        async def advance_replay_and_read():
            cluster.network.silence_links(links, after_bytes=16 * KIB)
            event = await session.send_read("get", receiver.name, [ASSISTANT], {"id": "r1"})
            assert event["status"] != 200, f"{receiver.name} received an erased body"
            return event

        await repeat_until(cluster, "catching_up", advance_replay_and_read)
        await repeat_until(
            cluster,
            "ok",
            lambda: create_session(cluster).send_read(
                "list", receiver.name, ["builtin-texts"], {"limit": 10}
            ),
        )
        for side, side_load in sides:
            for replica in side:
                await wait_for_results(cluster, side_load, "write", count=5, replica=replica)

        cluster.network.heal_links()
        await cluster.wait_until_replicated()
        for side, side_load in sides:
            await wait_for_results(cluster, side_load, "read")
            await get_until(cluster, receiver, side[0].region, "not_found")
        assert_erased(cluster, cluster.replicas, dead)


@pytest.mark.parametrize("absence", ["stopped", "old_disk"])
async def test_replica_that_missed_a_compaction_converges(tmp_path, absence):
    tuning = TUNING | {"history_retention_seconds": 1}
    async with run_scenario(
        tmp_path, region_count=2, replicas_per_region=2, tuning=tuning
    ) as cluster:
        source, _, neighbor, absent = cluster.replicas
        dead, unique = create_marked_write("dead"), create_marked_write("unique")
        dead_receipt = await write_until(cluster, source, dead)
        await write_until(cluster, source, create_put("replaced", "old"))
        await cluster.wait_until_replicated()

        # After this, only the disk of `absent` has a new memory and an update of `dead`.
        with partition_links(cluster, cluster.get_boundary_links([neighbor, absent]), True):
            await cluster.wait_until_unreachable(absent, source)
            receipt = await write_until(cluster, absent, unique)
            update = create_write("replace", [dead.operations[0] | {"op": "update"}], if_match="*")
            await write_until(cluster, absent, update)
            await cluster.wait_until_recorded(absent)
            await absent.kill()
            await cluster.restart_without_data(neighbor)
        present = cluster.replicas[:-1]
        if absence == "old_disk":
            await absent.save_copy()
            await cluster.restart_without_data(absent)
            present = cluster.replicas

        missed_receipt = await write_until(cluster, source, create_put("replaced", "missed"))
        await write_until(cluster, source, create_put("replaced", "new"))
        await write_until(cluster, source, create_delete("dead"))
        async with run_load(cluster, replicas=(source.name,)) as load:
            await wait_for_results(cluster, load, "write", count=150)

        async def has_dropped_headers():
            await compact_side(cluster, present)
            for replica in present:
                page = await fetch_log_page(cluster, replica, dead_receipt["origin"], 1)
                if not page or any(
                    entry["sequence"] in (dead_receipt["sequence"], missed_receipt["sequence"])
                    for entry in page["entries"]
                ):
                    return False
            return True

        # Headers are dropped only when every member holds what superseded them.
        if absence == "old_disk":
            await cluster.wait_until("removal of dead entries", has_dropped_headers)
            await absent.kill()
            await absent.restore_copy()
        else:
            assert not await has_dropped_headers()
        assert_erased(cluster, cluster.replicas[:-1], [dead])

        await cluster.restart_replica(absent)
        assert (await get_until(cluster, absent, "replaced"))["text"] == "new"
        await compact_side(cluster, cluster.replicas)
        for replica in cluster.replicas:
            await get_until(cluster, replica, "dead", "not_found")
        assert_erased(cluster, cluster.replicas, [dead])
        await assert_traceable(cluster, unique, receipt)
