"""`recallstore_damage_found_total` includes the damage that a start finds."""

import pytest

from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, purge_replicas, run_cluster


def corrupt_entry(replica):
    corrupt_entries([replica], "second drink")


def corrupt_segment_header(replica):
    [(path, _)] = replica.find_in_log(b"second drink")
    replica.flip_bit_at(path, 0)


def corrupt_run_footer(replica):
    [(path, byte_count), *_] = replica.get_file_sizes("rows").items()
    assert replica.flip_bit_at(path, byte_count - 1)


UNCOUNTED_HEADER = mark_known_issue("a start rewrites a header without counting it")
UNCOUNTED_FOOTER = mark_known_issue("a start removes an unusable run without counting it")


@pytest.mark.parametrize(
    "corrupt_file",
    [
        corrupt_entry,
        pytest.param(corrupt_segment_header, marks=UNCOUNTED_HEADER),
        pytest.param(corrupt_run_footer, marks=UNCOUNTED_FOOTER),
    ],
)
async def test_damage_at_start_is_counted(tmp_path, corrupt_file):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        for text in ("first drink", "second drink", "third drink"):
            await client.put_memory(replica, text.split()[0], text)
        await cluster.wait_until_replicated()
        if corrupt_file is corrupt_run_footer:
            await purge_replicas(cluster)
        await replica.kill()
        corrupt_file(replica)
        replica.start()
        await cluster.wait_until_replicated()
        assert (await client.get_memory(replica, "second"))["text"] == "second drink"
        status = await cluster.wait_for_status(
            replica, "repair", lambda status: not status["counters"]["damage_pending_count"]
        )
        with check_promise():
            assert status["counters"]["damage_found_count"]
