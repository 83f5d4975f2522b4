"""Threads for the attempts of blocking calls, so that a call can hedge while one is in flight."""

import contextvars
import queue
import threading
from collections.abc import Callable

IDLE_TIMEOUT_S = 20.0

Job = tuple[contextvars.Context, Callable[[], None]]


class DaemonThreadPool:
    """`ThreadPoolExecutor` would make the process wait for abandoned attempts when it exits."""

    def __init__(self) -> None:
        self._idle_queues: list[queue.SimpleQueue[Job]] = []

    def start_job(self, function: Callable[[], None]) -> None:
        job = contextvars.copy_context(), function
        try:
            self._idle_queues.pop().put(job)
        except IndexError:
            thread = threading.Thread(None, self._run_jobs, "recallstore", [job], daemon=True)
            try:
                thread.start()
            except RuntimeError:
                # No thread can start during the interpreter's shutdown, or at the system's limit.
                function()

    def _run_jobs(self, job: Job) -> None:
        jobs: queue.SimpleQueue[Job] = queue.SimpleQueue()
        while True:
            context, function = job
            context.run(function)
            self._idle_queues.append(jobs)
            try:
                job = jobs.get(timeout=IDLE_TIMEOUT_S)
            except queue.Empty:
                try:
                    self._idle_queues.remove(jobs)
                    return
                except ValueError:
                    # `start_job` has just taken this thread.
                    job = jobs.get()
