"""The certificate authorities of a file that an operator can replace."""

import contextlib
import os
import ssl
from pathlib import Path


class AuthorityFile:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path).absolute()
        self._loaded = self._load_file()

    def load_context(self) -> ssl.SSLContext:
        """Returns the context for a new connection. An unusable file keeps the previous one."""
        with contextlib.suppress(OSError):
            if self._path.is_file() and self._read_identity() != self._loaded[0]:
                self._loaded = self._load_file()
        return self._loaded[1]

    def _load_file(self) -> tuple[tuple[int, ...], ssl.SSLContext]:
        return self._read_identity(), ssl.create_default_context(cafile=self._path)

    def _read_identity(self) -> tuple[int, ...]:
        status = self._path.stat()
        return status.st_ino, status.st_size, status.st_ctime_ns
