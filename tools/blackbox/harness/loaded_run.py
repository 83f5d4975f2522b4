"""Runs a schedule of faults while client processes load the cluster."""

import asyncio
import contextlib
import multiprocessing
import signal
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from tools.blackbox.harness.cluster import Cluster, ClusterOptions
from tools.blackbox.harness.observer import observe_cluster
from tools.blackbox.harness.transport import Endpoints, Transport
from tools.blackbox.harness.workload import Workload, WorkloadOptions
from tools.blackbox.recording import Recorder

Schedule = Callable[[Cluster], Awaitable[None]]


@dataclass(frozen=True)
class RunOptions:
    cluster: ClusterOptions
    workload: WorkloadOptions
    """The load of each client process."""
    client_count: int
    workload_type: type[Workload] = Workload


async def record_run(directory: Path, options: RunOptions, run_schedule: Schedule) -> None:
    task = asyncio.current_task()
    assert task is not None
    # Cancellation stops the replicas and unmounts their disks.
    for number in (signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)

    async with observe_cluster(directory, options.cluster) as cluster:
        context = multiprocessing.get_context("spawn")
        pipes = [context.Pipe(duplex=False) for _ in range(options.client_count)]
        cluster.url_listeners += [sender.send for _, sender in pipes]
        clients = []
        for index, (url_receiver, _) in enumerate(pipes):
            recorder = Recorder(cluster.recorder.directory, f"client{index}")
            arguments = (cluster.transport.endpoints, recorder, options, url_receiver)
            clients.append(context.Process(target=run_client, args=arguments, daemon=True))
            clients[-1].start()
        try:
            await run_schedule(cluster)
        finally:
            for _, sender in pipes:
                sender.close()
            for client in clients:
                await asyncio.to_thread(client.join)
        if any(exit_codes := [client.exitcode for client in clients]):
            raise RuntimeError(f"client processes exited with {exit_codes}")


def run_client(
    endpoints: Endpoints, recorder: Recorder, options: RunOptions, url_receiver: Connection
) -> None:
    """Runs until the parent closes the pipe or exits."""

    async def run_workload() -> None:
        transport = Transport(endpoints)
        workload = options.workload_type(transport, recorder, options.workload)
        async with contextlib.aclosing(transport), workload.run_in_background():
            with contextlib.suppress(EOFError):
                while True:
                    workload.set_members(await asyncio.to_thread(url_receiver.recv))

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with contextlib.closing(recorder):
        asyncio.run(run_workload())
