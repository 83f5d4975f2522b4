"""Writes with an ETag while one member, or the link between two regions, has a fault (C7)."""

import asyncio
import collections
import contextlib
import itertools
import uuid

import pytest

from tools.regressions.partitions import cut_off_regions, partition_regions
from tools.regressions.support import ApiClient, run_cluster

# An assistant's name must not matter, so each test uses several.
ASSISTANTS = [f"a{index}" for index in range(8)]


def run_two_regions(directory, **options):
    return run_cluster(directory, region_count=2, replicas_per_region=2, **options)


async def create_counters(cluster):
    """Returns the client of each assistant, with the ETag of its counter."""
    clients = [ApiClient(cluster, assistant) for assistant in ASSISTANTS]
    receipts = [await each.put_memory(cluster.replicas[0], "n", "0") for each in clients]
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()
    return [(client, receipt["etag"]) for client, receipt in zip(clients, receipts, strict=True)]


async def send_update(client, replica, etag, text="1"):
    options = {"if_match": etag, "idempotency_key": uuid.uuid4().hex}
    return await client.send_once(replica, "PATCH", "memories/n", {"text": text}, **options)


async def write_backlog(cluster, replica):
    """Writes 12 MB, which take two minutes at 100 KB/s."""
    puts = [{"op": "put", "id": str(index), "text": "x" * 60_000} for index in range(20)]
    for _ in range(10):
        await ApiClient(cluster, "bulk").commit_batch(replica, puts)


@contextlib.asynccontextmanager
async def race_increments(cluster):
    """Increments each counter through every replica, and checks that no ETag had two winners.

    It yields a function that waits for further increments.
    """
    counters, winner_counts = await create_counters(cluster), collections.Counter()

    async def increment_counter(client, replica):
        while True:
            memory = await client.send_once(replica, "GET", "memories/n")
            if memory.code != "ok":
                await asyncio.sleep(0.01)
                continue
            etag, text = memory.body["etag"], str(int(memory.body["text"]) + 1)
            if (await send_update(client, replica, etag, text)).code == "ok":
                winner_counts[etag] += 1

    async def wait_for_progress():
        target = len(winner_counts) + 2 * len(counters)
        await cluster.wait_until("further increments", lambda: len(winner_counts) >= target)

    async with asyncio.TaskGroup() as group:
        pairs = itertools.product(counters, cluster.replicas)
        tasks = [group.create_task(increment_counter(each, to)) for (each, _), to in pairs]
        yield wait_for_progress
        for task in tasks:
            task.cancel()
    assert {etag: count for etag, count in winner_counts.items() if count > 1} == {}


async def test_each_etag_has_one_winner_while_members_are_killed_in_turn(tmp_path):
    async with (
        run_two_regions(tmp_path, region_delay_s=0.02) as cluster,
        race_increments(cluster) as wait_for_progress,
    ):
        for replica in cluster.replicas:
            await wait_for_progress()
            await replica.kill()
            await wait_for_progress()
            replica.start()
            await cluster.wait_until_connected()


async def test_each_etag_has_one_winner_while_a_split_reconnects_the_members(tmp_path):
    """The links within a region return before those between the regions."""
    options = {"region_count": 2, "replicas_per_region": 4, "region_delay_s": 0.05}
    async with (
        run_cluster(tmp_path, **options) as cluster,
        race_increments(cluster) as wait_for_progress,
    ):
        await wait_for_progress()
        arguments = ["shard", "split", "s", "--at", ASSISTANTS[4], "--wait"]
        await cluster.run_until_success(cluster.replicas[0], *arguments)
        await wait_for_progress()


async def test_each_etag_has_one_winner_after_a_connection_reset(tmp_path):
    async with run_two_regions(tmp_path, region_delay_s=0.03) as cluster:
        counters, (first, second) = await create_counters(cluster), cluster.replicas[::2]
        cut_off_regions(cluster, "r1")
        await cluster.wait_until_unreachable(first, second)
        races = [
            asyncio.gather(*(send_update(client, each, etag) for each in (first, second)))
            for client, etag in counters
        ]
        cluster.network.heal_links()
        for responses in await asyncio.gather(*races):
            assert [each.code for each in responses].count("ok") <= 1


async def test_etag_that_was_used_in_a_partition_fails_before_the_backlog_arrives(tmp_path):
    async with run_two_regions(tmp_path) as cluster:
        counters, (first, second) = await create_counters(cluster), cluster.replicas[::2]
        cut_off_regions(cluster, "r1")
        await write_backlog(cluster, first)
        for client, etag in counters:
            await client.patch_memory(first, "n", {"text": "1"}, if_match=etag)
        links = cluster.get_boundary_links(cluster.get_region("r1"))
        with cluster.network.limit_bandwidth(links, 100_000):
            cluster.network.heal_links()
            await cluster.wait_until_connected()
            updates = [send_update(client, second, etag) for client, etag in counters]
            assert {each.code for each in await asyncio.gather(*updates)} == {"behind_token"}
        await cluster.wait_until_replicated()
        for client, etag in counters:
            assert (await send_update(client, second, etag)).code == "precondition_failed"


@contextlib.asynccontextmanager
async def stop_replica(replica, fault):
    if fault == "pause":
        with replica.pause_process():
            yield
    else:
        await replica.kill()
        yield
        replica.start()


@pytest.mark.parametrize("fault", ["pause", "crash"])
async def test_write_without_a_second_copy_is_no_second_winner_after_its_return(tmp_path, fault):
    async with run_two_regions(tmp_path) as cluster:
        counters, (first, second) = await create_counters(cluster), cluster.replicas[::2]
        (client, etag), text = counters[0], "x" * 60_000
        key = await client.create_timestamped_key(first)

        def send_attempt(replica):
            request = "PATCH", "memories/n", {"text": text}
            return client.send_once(replica, *request, if_match=etag, idempotency_key=key)

        async def is_stored():
            return (await client.get_memory(first, "n"))["text"] == text

        # The requests for the lock pass, but the entry does not.
        cluster.network.silence_links(cluster.get_boundary_links([first]), after_bytes=30_000)
        first_attempt = asyncio.create_task(send_attempt(first))
        await cluster.wait_until("commit of the update", is_stored)
        async with stop_replica(first, fault):
            await client.patch_memory(second, "n", {"text": "second"}, if_match=etag)
            cluster.network.heal_links()
        assert (await first_attempt).code != "ok"
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        for replica in (first, second):
            repeat = await send_attempt(replica)
            assert repeat.code == "replication_timeout"
            assert "same ETag" in repeat.body["error"]["message"]


async def test_repeat_of_the_only_winner_gets_its_receipt(tmp_path):
    async with run_two_regions(tmp_path) as cluster:
        (client, etag), *_ = await create_counters(cluster)
        first, second = cluster.replicas[::2]
        options = {"if_match": etag, "idempotency_key": await client.create_timestamped_key(first)}
        # Neither another attempt, nor an update without an ETag, nor the next increment is a rival.
        async with partition_regions(cluster):
            for replica in (first, second):
                await client.patch_memory(replica, "n", {"text": "1"}, **options)
            await client.patch_memory(second, "n", {"metadata_patch": {"pinned": True}})
        etag = (await client.get_memory(second, "n"))["etag"]
        await client.patch_memory(second, "n", {"text": "2"}, if_match=etag)
        for replica in (first, second):
            repeat = await client.send_once(
                replica, "PATCH", "memories/n", {"text": "1"}, **options
            )
            assert (repeat.code, repeat.body.get("replayed")) == ("ok", True)


async def test_update_does_not_wait_for_the_backlog_of_a_slow_link(tmp_path):
    async with run_two_regions(tmp_path) as cluster:
        counters, replica = await create_counters(cluster), cluster.replicas[0]
        links = cluster.get_boundary_links(cluster.get_region("r1"))
        with cluster.network.limit_bandwidth(links, 500_000):
            await write_backlog(cluster, replica)

            async def put_and_update(client):
                etag = (await client.put_memory(replica, "n", "0"))["etag"]
                return (await send_update(client, replica, etag)).code

            codes = await asyncio.gather(*(put_and_update(client) for client, _ in counters))
            assert set(codes) == {"ok"}


async def test_first_update_of_a_silent_partition_is_acknowledged(tmp_path):
    async with run_two_regions(tmp_path) as cluster:
        counters, replica = await create_counters(cluster), cluster.replicas[0]
        for client, etag in counters:
            # It opens every connection that such a write uses.
            await client.patch_memory(replica, "n", {"text": "0"}, if_match=etag)
        etags = [(await client.get_memory(replica, "n"))["etag"] for client, _ in counters]
        cluster.network.silence_links(cluster.get_boundary_links(cluster.get_region("r1")))
        updates = [
            send_update(client, replica, etag)
            for (client, _), etag in zip(counters, etags, strict=True)
        ]
        assert {each.code for each in await asyncio.gather(*updates)} == {"ok"}
