"""The loss of a last entry whose names were overwritten with zeros."""

from tools.regressions.entry_loss import list_losses, wait_for_loss
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    kill_replicas,
    purge_replicas,
    run_cluster,
)


async def test_loss_of_zeroed_delete_names_no_other_assistant(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, peer) = ApiClient(cluster), cluster.replicas
        await purge_replicas(cluster)
        await client.put_memory(peer, "card", "number")
        await cluster.wait_until_replicated()
        await client.delete_memory(writer, "card")
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        for replica in cluster.replicas:
            [(path, offset)] = replica.find_in_log(f"{writer.name}adacard".encode())
            content = path.read_bytes()
            path.write_bytes(content[: offset + len(writer.name)].ljust(len(content), b"\0"))
            replica.start()
        await wait_for_loss(cluster)
        [loss] = await list_losses(cluster, writer)
        assert loss["assistant"] in (None, ASSISTANT)
