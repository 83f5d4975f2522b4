"""An ext4 file system on a loop device, which can lose power, stall, fill up or fail reads."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import struct
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

CLONE_NEWNS = 0x20000
FS_IOC_SHUTDOWN = 0x8004587D
FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_MOVE_EXT = 0xC028660F
FIBMAP = 1
LOOP_SET_CAPACITY = 0x4C07
SHUTDOWN_NOLOGFLUSH = 2
BLOCK_BYTES = 4096
SPARE_BLOCK_COUNT = 64
SYNCED_CANARY = b"s" * 4096
UNSYNCED_CANARY = b"u" * 8192


def run_command(*arguments: str | Path, expected_status: int = 0) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode != expected_status:
        raise OSError(f"{arguments} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def get_mount_namespace() -> int:
    return Path("/proc/thread-self/ns/mnt").stat().st_ino


@functools.cache
def enter_mount_namespace() -> int:
    """Moves this thread, and the threads and processes that it starts, to a new mount namespace.

    Any process can copy the host's namespace. Its copy of a mount keeps a file system that was
    shut down alive after `umount`, and the next `mount` then gets that one, which fails with EIO.
    """
    if sys.platform != "linux":
        raise OSError("mount namespaces need Linux")
    # `os.unshare` needs Python 3.12.
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(f"unshare(CLONE_NEWNS) failed: {os.strerror(ctypes.get_errno())}")
    # Mounts and unmounts still propagate from the host, but no longer to it.
    run_command("mount", "--make-rslave", "/")
    return get_mount_namespace()


class LoopDisk:
    def __init__(self, mount_point: Path, size_bytes: int) -> None:
        self._mount_namespace = enter_mount_namespace()
        self.mount_point = mount_point.resolve()
        self._image = self.mount_point.with_suffix(".img")
        self._canary = self.mount_point / "canary"
        self._filler = self.mount_point / "filler"
        self.mount_point.mkdir()
        with self._image.open("xb") as image:
            image.truncate(size_bytes)
        run_command("mkfs.ext4", "-q", "-m0", "-b4096", "-Elazy_journal_init=1", self._image)
        self._block_count = size_bytes // BLOCK_BYTES
        self._spare = self.mount_point / "spare"
        self._spare_blocks = list(enumerate(range(self._block_count)[-SPARE_BLOCK_COUNT:]))
        """The index in the spare file and on the device of each block that has not failed yet."""
        self._create_spare_file()

    def _create_spare_file(self) -> None:
        commands = [f"write /dev/null {self._spare.name}"]
        commands += [f"bmap {self._spare.name} {i} {block}" for i, block in self._spare_blocks]
        commands += [f"sif {self._spare.name} size {SPARE_BLOCK_COUNT * BLOCK_BYTES}"]
        script = self._image.with_suffix(".debugfs")
        script.write_text("\n".join(commands))
        run_command("debugfs", "-w", "-f", script, self._image)
        # e2fsck updates the bitmaps and counts, and reports that with status 1.
        run_command("e2fsck", "-fy", self._image, expected_status=1)

    def mount(self) -> None:
        if get_mount_namespace() != self._mount_namespace:
            raise RuntimeError("this thread started before the first LoopDisk's mount namespace")
        # `loop` detaches the device on unmount, `discard` keeps the image sparse, and a long
        # `commit` interval stops the journal from hiding a missing directory sync.
        options = "loop,discard,noinit_itable,commit=300"
        run_command("mount", "-o", options, self._image, self.mount_point)

    def unmount(self) -> None:
        if self.mount_point.is_mount():
            run_command("umount", self.mount_point)

    def create_canary(self) -> None:
        """Call before the replica starts, as this sync commits the whole journal."""
        with self._canary.open("wb", buffering=0) as canary:
            canary.write(SYNCED_CANARY)
            os.fsync(canary.fileno())

    def cut_power(self) -> None:
        """Stops all I/O without flushing the page cache or the journal."""
        with self._canary.open("r+b", buffering=0) as canary:
            self._verify_ownership(canary.fileno())
            canary.write(UNSYNCED_CANARY)
            fcntl.ioctl(canary.fileno(), FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NOLOGFLUSH))

    def restore_power(self) -> bool:
        """Remounts, and returns whether the canary kept its synced data and lost the rest."""
        self.unmount()
        self.mount()
        is_dropped = self._canary.read_bytes() == SYNCED_CANARY
        self.create_canary()
        return is_dropped

    @contextlib.contextmanager
    def block_writes(self) -> Iterator[None]:
        with self._canary.open("rb") as canary:
            self._verify_ownership(canary.fileno())
            fcntl.ioctl(canary.fileno(), FIFREEZE)
            try:
                yield
            finally:
                fcntl.ioctl(canary.fileno(), FITHAW)

    @contextlib.contextmanager
    def fail_block(
        self, path: Path, offset: int, intact_bytes: int = 0
    ) -> Iterator[Callable[[], bool]]:
        """Destroys the block of `path` at `offset`, whose reads then fail with EIO in the kernel.

        The block moves to the end of the device, which then shrinks. Yields a function that returns
        whether the file still has the block. On exit the block is usable again, and holds zeros.
        The sectors within its first `intact_bytes` stay readable.
        """
        index = offset // BLOCK_BYTES
        with path.open("r+b") as file, self._spare.open("r+b") as spare:
            descriptor = file.fileno()
            self._verify_ownership(descriptor)
            spare_index, block = self._spare_blocks.pop(0)
            os.fsync(descriptor)
            request = struct.pack("IIQQQQ", 0, spare.fileno(), index, spare_index, 1, 0)
            fcntl.ioctl(descriptor, EXT4_IOC_MOVE_EXT, request)
            os.fsync(descriptor)

            def is_in_use() -> bool:
                mapping = fcntl.ioctl(descriptor, FIBMAP, struct.pack("I", index))
                return os.fstat(descriptor).st_nlink > 0 and mapping == struct.pack("I", block)

            self._set_capacity(block * BLOCK_BYTES + intact_bytes)
            try:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                yield is_in_use
            finally:
                self._set_capacity(self._block_count * BLOCK_BYTES)

    def _set_capacity(self, size_bytes: int) -> None:
        os.truncate(self._image, size_bytes)
        device = run_command(
            "losetup", "--noheadings", "--output=NAME", "--associated", self._image
        )
        with Path(device.strip()).open("rb") as file:
            fcntl.ioctl(file.fileno(), LOOP_SET_CAPACITY)

    def fill_free_space(self) -> None:
        with self._filler.open("ab") as filler:
            self._verify_ownership(filler.fileno())
            for chunk_bytes in (1 << 20, 4096):
                try:
                    while True:
                        offset = os.fstat(filler.fileno()).st_size
                        os.posix_fallocate(filler.fileno(), offset, chunk_bytes)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    def release_space(self) -> None:
        self._filler.unlink()
        # ext4 reuses freed blocks only after a journal commit.
        self.sync()

    def sync(self) -> None:
        run_command("sync", "--file-system", self.mount_point)

    def _verify_ownership(self, descriptor: int) -> None:
        """A fault disables whichever file system holds `descriptor`, so it must be the image."""
        device = os.fstat(descriptor).st_dev
        attribute = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
        if not attribute.exists() or Path(attribute.read_text().strip()) != self._image:
            raise RuntimeError(f"{self.mount_point} is not a loop mount of {self._image}")


@functools.cache
def probe_loop_mounts() -> str | None:
    """Returns the reason why loop mounts are unavailable, or None if they work."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        try:
            disk = LoopDisk(Path(directory) / "disk", 16 << 20)
            stack.callback(disk.unmount)
            disk.mount()
        except OSError as error:
            return f"loop mounts are unavailable: {error}"
    return None
