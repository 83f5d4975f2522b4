"""The version clocks of all shards follow the latest one, so no shard may start a wrong one."""

import contextlib
import subprocess
import time
import urllib.error
import urllib.request

import pytest

from tools.harness.binary import get_binary
from tools.harness.disk import run_command
from tools.harness.ports import reserve_ports
from tools.harness.wall_clock import build_clock_prefix
from tools.regressions.support import poll_until

DAY_S = 86_400
SHARD_NUMBERS = {"s0": (1, 3), "s1": (2, 4)}
ASSISTANTS = {"s0": "0", "s1": "z"}


@contextlib.contextmanager
def run_shard(directory, shard_id, clock_offset_s):
    prefix = build_clock_prefix(directory, clock_offset_s)
    with contextlib.ExitStack() as stack:
        for number in SHARD_NUMBERS[shard_id]:
            command = [get_binary(), "serve", "--config", directory / f"r1-{number}/replica.toml"]
            stack.callback(stack.enter_context(subprocess.Popen([*prefix, *command])).kill)
        yield


async def measure_clock_errors(directory, base_port, shard_id):
    """Writes on each member, and returns the version time minus the true time of each."""
    headers = {"Authorization": f"Bearer {(directory / 'admin.key').read_text().strip()}"}
    errors_s = {}

    def fetch_times():
        for number in SHARD_NUMBERS[shard_id]:
            path = f"/v1/assistants/{ASSISTANTS[shard_id]}/memories"
            url = f"http://127.0.0.1:{base_port + 2 * (number - 1)}{path}"
            request = urllib.request.Request(url, b'{"text": "note"}', headers)
            with (
                contextlib.suppress(urllib.error.URLError),
                urllib.request.urlopen(request) as response,
            ):
                errors_s[number] = int(response.headers["Recall-Time"]) / 1e9 - time.time()
        return len(errors_s) == 2

    assert await poll_until(fetch_times, 60)
    return list(errors_s.values())


async def test_shard_that_starts_with_wrong_wall_clocks_takes_the_time_of_another(tmp_path):
    with reserve_ports(8) as base_port:
        options = [f"--dir={tmp_path}", "--shards=2", "--regions=1", f"--base-port={base_port}"]
        run_command(get_binary(), "cluster", "init", *options)
        with run_shard(tmp_path, "s0", 0):
            await measure_clock_errors(tmp_path, base_port, "s0")
            # The first start has empty disks. Each later one races with the rounds of gossip.
            for clock_offset_s in [*range(DAY_S, 6 * DAY_S, DAY_S), -DAY_S]:
                with run_shard(tmp_path, "s1", clock_offset_s):
                    for shard_id in "s1", "s0":
                        errors_s = await measure_clock_errors(tmp_path, base_port, shard_id)
                        assert errors_s == pytest.approx([0, 0], abs=60)
