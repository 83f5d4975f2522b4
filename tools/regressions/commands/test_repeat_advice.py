"""The CLI called the repeat of a write safe even if its key was opaque."""

import itertools

from tools.regressions.support import ApiClient, run_cli, run_cluster


async def test_only_the_repeat_with_a_timestamped_key_is_called_safe(tmp_path):
    async def get_advice(key):
        result = None

        async def is_unknown():
            nonlocal result
            await cluster.wait_until_connected()
            with peer.pause_process():
                unique_key = f"{key}.{next(counter)}"
                arguments = ["ada", "m", "--timeout=1", f"--idempotency-key={unique_key}"]
                result = await run_cli(cluster, replica, "delete", *arguments)
            return result.returncode == 4

        await cluster.wait_until("an unknown outcome", is_unknown)
        return result.stderr

    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        (replica, peer), counter = cluster.replicas, itertools.count()
        advice = await get_advice("opaque")
        assert "can undo later writes" in advice
        assert "safely" not in advice
        assert "safely" in await get_advice(
            await ApiClient(cluster).create_timestamped_key(replica)
        )
