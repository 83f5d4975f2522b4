"""A large batch must commit while another client writes one of its memories."""

import asyncio
import itertools

from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, run_cluster

ATTEMPT_COUNT = 3


@mark_known_issue(
    "a batch with over 2 MiB of content is refused while one of its ids is written",
    is_deterministic=False,
)
async def test_large_batch_commits_while_one_memory_is_patched(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        memory_ids = [f"m{index}" for index in range(1000)]
        puts = [{"op": "put", "id": each, "text": "word " * 500} for each in memory_ids]
        await client.commit_batch(writer, puts)
        is_finished = asyncio.Event()

        async def patch_repeatedly():
            for count in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                await client.patch_memory(writer, "m0", {"metadata_patch": {"count": count}})

        patches = asyncio.gather(patch_repeatedly(), patch_repeatedly())
        update = {"op": "update", "metadata_patch": {"tag": 1}}
        body = {"operations": [update | {"id": each} for each in memory_ids]}
        codes = [
            (await client.send_once(writer, "POST", "batch", body)).code
            for _ in range(ATTEMPT_COUNT)
        ]
        is_finished.set()
        await patches
        with check_promise():
            assert "ok" in codes
