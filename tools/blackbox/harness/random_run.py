"""The random run: client processes under a seeded schedule of faults."""

import asyncio
import contextlib
import multiprocessing
import signal
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from tools.blackbox.harness.cluster import ClusterOptions
from tools.blackbox.harness.faults import FaultInjector
from tools.blackbox.harness.observer import observe_cluster
from tools.blackbox.harness.transport import Endpoints, Transport
from tools.blackbox.harness.workload import Workload, WorkloadOptions
from tools.blackbox.recording import Recorder


@dataclass(frozen=True)
class RunOptions:
    cluster: ClusterOptions
    workload: WorkloadOptions
    """The load of each client process."""
    client_count: int
    duration_s: float
    fault_interval_s: float
    fault_names: list[str] | None


async def record_random_run(directory: Path, options: RunOptions) -> None:
    task = asyncio.current_task()
    assert task is not None
    # Cancellation stops the replicas and unmounts their disks.
    for number in (signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)

    async with observe_cluster(directory, options.cluster) as cluster:
        injector = FaultInjector(cluster, options.workload.seed, options.fault_interval_s)
        names = select_faults(injector, options.fault_names or list(injector.faults))
        context = multiprocessing.get_context("spawn")
        stop_receiver, stop_sender = context.Pipe(duplex=False)
        clients = []
        for index in range(options.client_count):
            recorder = Recorder(cluster.recorder.directory, f"client{index}")
            arguments = (cluster.transport.endpoints, recorder, options.workload, stop_receiver)
            clients.append(context.Process(target=run_client, args=arguments, daemon=True))
            clients[-1].start()
        try:
            await injector.run_schedule(names, options.duration_s)
        finally:
            stop_sender.close()
            for client in clients:
                await asyncio.to_thread(client.join)
        if any(exit_codes := [client.exitcode for client in clients]):
            raise RuntimeError(f"client processes exited with {exit_codes}")


def select_faults(injector: FaultInjector, names: list[str]) -> list[str]:
    selected = []
    for name in names:
        if name not in injector.faults:
            raise ValueError(f"fault {name!r} is not one of {', '.join(injector.faults)}")
        if reason := injector.skip_reasons.get(name):
            print(f"SKIPPED fault {name}: {reason}")
        else:
            selected.append(name)
    if not selected:
        raise ValueError(f"none of the faults {names} can run")
    return selected


def run_client(
    endpoints: Endpoints, recorder: Recorder, options: WorkloadOptions, stop_receiver: Connection
) -> None:
    """Runs until the parent closes the pipe or exits."""

    async def run_workload() -> None:
        async with (
            contextlib.aclosing(Transport(endpoints)) as transport,
            Workload(transport, recorder, options).run_in_background(),
        ):
            await asyncio.to_thread(stop_receiver.poll, None)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with contextlib.closing(recorder):
        asyncio.run(run_workload())
