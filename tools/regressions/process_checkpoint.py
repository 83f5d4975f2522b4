"""Reverts a process and its files as a virtual machine's snapshot does. Needs Linux on x86-64.

Arguments: PROCESS_ID DATA_DIRECTORY. It prints a line after the checkpoint, and reverts at the end
of its input. It is a separate program, so that the kernel detaches all threads after any failure.
"""

import contextlib
import ctypes
import errno
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path

Registers = ctypes.Array[ctypes.c_int64]

PTRACE_GETREGS, PTRACE_SETREGS, PTRACE_DETACH = 12, 13, 17
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000
REGISTER_COUNT, RESULT_INDEX, SYSTEM_CALL_INDEX = 27, 10, 15
# futex, restart_syscall, clock_nanosleep, epoll_wait and epoll_pwait
WAITING_SYSTEM_CALLS = {202, 219, 230, 232, 281}
PAGE_BYTES = 4096
PAGEMAP_ENTRY_BYTES = 8
PRESENT_OR_SWAPPED = 0b11 << 62

LIBC = ctypes.CDLL(None, use_errno=True)


def send_ptrace_request(request: int, thread_id: int, registers: Registers | None = None) -> None:
    if LIBC.ptrace(request, thread_id, None, registers) == -1:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} on thread {thread_id} failed")


def stop_thread(thread_id: int) -> Registers:
    send_ptrace_request(PTRACE_SEIZE, thread_id)
    send_ptrace_request(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)
    registers = (ctypes.c_int64 * REGISTER_COUNT)()
    send_ptrace_request(PTRACE_GETREGS, thread_id, registers)
    return registers


def is_waiting(registers: Registers) -> bool:
    return registers[SYSTEM_CALL_INDEX] in WAITING_SYSTEM_CALLS and registers[RESULT_INDEX] < 0


@contextlib.contextmanager
def stop_idle_process(process_path: Path) -> Iterator[dict[int, Registers]]:
    """Yields the registers by thread id once every thread is stopped in a waiting system call."""
    is_idle = False
    while not is_idle:
        time.sleep(0.02)
        thread_ids = [int(path.name) for path in (process_path / "task").iterdir()]
        threads = {thread_id: stop_thread(thread_id) for thread_id in thread_ids}
        if is_idle := all(map(is_waiting, threads.values())):
            yield threads
        for thread_id in thread_ids:
            send_ptrace_request(PTRACE_DETACH, thread_id)


def iter_page_addresses(process_path: Path) -> Iterator[int]:
    """Covers the allocated pages of private writable mappings."""
    with (process_path / "pagemap").open("rb", buffering=0) as pagemap:
        for line in (process_path / "maps").read_text().splitlines():
            bounds, permissions, *_ = line.split()
            if permissions != "rw-p":
                continue
            start, end = (int(bound, 16) for bound in bounds.split("-"))
            addresses = range(start, end, PAGE_BYTES)
            pagemap.seek(start // PAGE_BYTES * PAGEMAP_ENTRY_BYTES)
            entries = memoryview(pagemap.read(len(addresses) * PAGEMAP_ENTRY_BYTES)).cast("Q")
            for address, entry in zip(addresses, entries, strict=True):
                if entry & PRESENT_OR_SWAPPED:
                    yield address


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def revert_files(directory: Path, files: dict[Path, bytes]) -> None:
    """Existing files keep their inodes, as with a snapshot of the block device."""
    for path in read_files(directory).keys() - files.keys():
        path.unlink()
    for path, content in files.items():
        path.write_bytes(content)


@contextlib.contextmanager
def revert_on_exit(process_path: Path, data_directory: Path) -> Iterator[None]:
    memory = os.open(process_path / "mem", os.O_RDWR)
    with stop_idle_process(process_path) as saved_threads:
        addresses = iter_page_addresses(process_path)
        pages = {address: os.pread(memory, PAGE_BYTES, address) for address in addresses}
        files = read_files(data_directory)
    yield
    with stop_idle_process(process_path) as threads:
        if threads.keys() != saved_threads.keys():
            raise RuntimeError("a thread has started or ended since the checkpoint")
        for address in {*pages, *iter_page_addresses(process_path)}:
            os.pwrite(memory, pages.get(address, bytes(PAGE_BYTES)), address)
        for thread_id, registers in saved_threads.items():
            registers[RESULT_INDEX] = -errno.EINTR
            send_ptrace_request(PTRACE_SETREGS, thread_id, registers)
        revert_files(data_directory, files)


if __name__ == "__main__":
    with revert_on_exit(Path("/proc", sys.argv[1]), Path(sys.argv[2])):
        print("checkpoint", flush=True)
        sys.stdin.read()
