"""Wrong clocks, and clients that send hostile times."""

import pytest

from tools.blackbox.checks.timestamps import AGREEMENT_TOLERANCE_NS
from tools.blackbox.tests.scenario import (
    ASSISTANT,
    create_delete,
    create_erase,
    create_put,
    create_session,
    get_code,
    get_until,
    isolate_region,
    run_scenario,
    write_until,
)

DAY_S = 86_400


async def wait_for_clock(cluster, replica, reference):
    """Waits until `replica` passes the present time of `reference`, which C6 allows to lead."""

    async def fetch_time(source):
        path = "/v1/status"
        result = await cluster.transport.exchange_request(source.name, "GET", path, None, None)
        return result["server_time"]

    async def has_passed():
        skew_ns = reference_time - await fetch_time(replica)
        assert skew_ns < AGREEMENT_TOLERANCE_NS
        return skew_ns < 0

    reference_time = await fetch_time(reference)
    await cluster.wait_until(f"later time on {replica.name}", has_passed)


async def test_hostile_times_do_not_move_the_clocks(tmp_path):
    """Each time is relative to the last `Recall-Time`, so a clock that followed would run away."""
    async with run_scenario(tmp_path, replicas_per_region=2) as cluster:
        name, session = cluster.replicas[0].name, create_session(cluster)
        codes = set()
        for offset_s in [0.4] * 20 + [9, 9, DAY_S, -DAY_S]:
            timestamp = cluster.transport.get_cluster_time_ns() + int(offset_s * 1e9)
            write = create_put("a", "text", timestamp=timestamp, has_external_timestamp=True)
            codes.add(get_code(await session.send_attempt(write, name, {})))
            await session.send_attempt(create_put("b", "text"), name, {"after": timestamp})
    assert {"ok", "invalid_timestamp"} <= codes


@pytest.mark.parametrize("offset_s", [DAY_S, -DAY_S])
async def test_region_with_wrong_clocks_does_not_affect_the_other(tmp_path, offset_s):
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        correct, _, *region = cluster.replicas
        await write_until(cluster, correct, create_put("replaced", "before"))
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await cluster.restart_with_clocks(region, offset_s)
            for memory_id in ("replaced", "deleted", "erased"):
                await write_until(cluster, region[0], create_put(memory_id, "wrongly dated"))
        await cluster.wait_until_replicated()
        assert (await get_until(cluster, correct, "replaced"))["text"] == "wrongly dated"
        await write_until(cluster, correct, create_put("replaced", "after"))
        await write_until(cluster, correct, create_delete("deleted"))
        assert (await get_until(cluster, correct, "replaced"))["text"] == "after"
        await get_until(cluster, correct, "deleted", "not_found")

        # A later partition orders an erase and a put by the right time again.
        await cluster.restart_with_clocks(region, 0)
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await write_until(cluster, region[0], create_put("earlier", "text"))
            await wait_for_clock(cluster, correct, region[0])
            await write_until(cluster, correct, create_erase())
            await wait_for_clock(cluster, region[0], correct)
            await write_until(cluster, region[0], create_put("later", "text"))
        await cluster.wait_until_replicated()
        page = await cluster.post_until_accepted(correct, f"/v1/assistants/{ASSISTANT}/list")
        assert [memory["id"] for memory in page["memories"]] == ["later"]

        await cluster.wait_until_recorded(correct)
        await cluster.run_until_success(correct, "compact", "--wait")
        assert not any(replica.find_files(b"wrongly dated") for replica in cluster.replicas)
