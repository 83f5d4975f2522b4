"""Runs a schedule of faults while client processes load the cluster."""

import asyncio
import contextlib
import multiprocessing
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from tools.blackbox.checks.report import MIN_SUCCESS_COUNT
from tools.blackbox.driver.observer import observe_cluster
from tools.blackbox.driver.workload import READ_WEIGHTS, WRITE_WEIGHTS, Workload, WorkloadOptions
from tools.harness.cluster import Cluster, ClusterOptions
from tools.harness.recording import Json, Recorder
from tools.harness.transport import Endpoints, Transport

Schedule = Callable[[Cluster], Awaitable[None]]

# On a slow machine the load outlasts the faults, until the history is long enough to be checked.
MAX_EXTRA_LOAD_S = 30


class CountingRecorder(Recorder):
    """Also counts the successful requests of each kind."""

    def __init__(self, directory: Path, writer_name: str) -> None:
        super().__init__(directory, writer_name)
        self._success_counts: Counter[str] = Counter()

    def record_event(self, stream: str, event: Json) -> None:
        super().record_event(stream, event)
        if event.get("status") == 200:
            self._success_counts[event.get("kind", "")] += 1

    def has_enough_successes(self, client_count: int) -> bool:
        counts = [self._success_counts[kind] for kind in READ_WEIGHTS | WRITE_WEIGHTS]
        return all(counts) and sum(counts) * client_count >= MIN_SUCCESS_COUNT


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
            recorder = CountingRecorder(cluster.recorder.directory, f"client{index}")
            arguments = (cluster.transport.endpoints, recorder, options, url_receiver)
            clients.append(context.Process(target=run_client, args=arguments, daemon=True))
            clients[-1].start()
        try:
            await run_schedule(cluster)
            cluster.recorder.record_control("schedule_end")
        finally:
            for _, sender in pipes:
                sender.close()
            for client in clients:
                await asyncio.to_thread(client.join)
        if any(exit_codes := [client.exitcode for client in clients]):
            raise RuntimeError(f"client processes exited with {exit_codes}")


def run_client(
    endpoints: Endpoints, recorder: CountingRecorder, options: RunOptions, url_receiver: Connection
) -> None:
    """Runs until the parent has closed the pipe or exited, and enough requests have succeeded."""

    async def run_workload() -> None:
        transport = Transport(endpoints)
        workload = options.workload_type(transport, recorder, options.workload)
        async with contextlib.aclosing(transport), workload.run_in_background():
            with contextlib.suppress(EOFError):
                while True:
                    workload.set_members(await asyncio.to_thread(url_receiver.recv))
            deadline = time.monotonic() + MAX_EXTRA_LOAD_S
            while time.monotonic() < deadline and not recorder.has_enough_successes(
                options.client_count
            ):
                await asyncio.sleep(0.1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with contextlib.closing(recorder):
        asyncio.run(run_workload())
