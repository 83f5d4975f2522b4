"""Additions and removals that a replica may refuse. They use the cluster's first replica."""

from tools.harness.network import LOOPBACK
from tools.harness.ports import find_free_ports
from tools.harness.replica import Replica
from tools.regressions.support import ApiClient, poll_until, run_cli

# A step that is still refused after this time counts as safely refused.
REFUSAL_TIMEOUT_S = 10


async def is_acknowledged(cluster, replica, *request, timeout_s=REFUSAL_TIMEOUT_S):
    async def has_succeeded():
        return (await ApiClient(cluster).send_once(replica, *request)).code == "ok"

    return await poll_until(has_succeeded, timeout_s)


async def try_remove_member(cluster, replica, mode, timeout_s=REFUSAL_TIMEOUT_S):
    path, body = f"/v1/cluster/members/{replica.name}/remove", {"name": replica.name, "mode": mode}
    return await is_acknowledged(
        cluster, cluster.replicas[0], "POST", path, body, timeout_s=timeout_s
    )


async def try_start_new_member(cluster, name, region="r1", timeout_s=REFUSAL_TIMEOUT_S):
    """Returns None if the addition fails. The other replicas keep their old lists of members."""
    root, port = cluster.replicas[0].directory.parent, find_free_ports(2)
    configs = {path: path.read_text() for path in root.glob("*/replica.toml")}
    arguments = ("cluster", "add", name, f"--region={region}", f"--port={port}", f"--dir={root}")
    result = await run_cli(cluster, cluster.replicas[0], *arguments, f"--timeout={timeout_s}")
    for path, config in configs.items():
        path.write_text(config)
    if result.returncode:
        return None
    added = Replica(cluster.binary, root / name, region, cluster.recorder)
    await cluster.start_added_replica(added, f"http://{LOOPBACK}:{port}")
    return added


async def start_new_member(cluster, name, region):
    added = await try_start_new_member(cluster, name, region, timeout_s=100)
    assert added, f"the addition of {name} failed"
    return added
