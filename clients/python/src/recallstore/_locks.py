"""A lock for state that a forked process inherits."""

import os
import threading


class ProcessLocalLock:
    """A forked child gets a new lock, because the thread that held its parent's does not exist."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.Lock] = {}

    def __enter__(self) -> None:
        self._locks.setdefault(os.getpid(), threading.Lock()).acquire()

    def __exit__(self, *exception: object) -> None:
        self._locks[os.getpid()].release()
