"""Creates certificates with the commands of docs/security.md."""

import asyncio
from pathlib import Path

from tools.harness.disk import run_command
from tools.harness.network import LOOPBACK
from tools.harness.replica import Replica
from tools.harness.wall_clock import build_clock_prefix

# A certificate must also be valid on a replica whose clock is behind.
BACKDATING_S = 2 * 86_400


async def create_certificate(prefix: Path, common_name: str, *options: str | Path) -> None:
    """Writes `PREFIX.key` and `PREFIX.crt`. Without `options`, they are a CA's."""
    await asyncio.to_thread(
        run_command,
        *build_clock_prefix(prefix.parent, -BACKDATING_S),
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
        *("-noenc", "-days", "90", "-subj", f"/CN={common_name}"),
        *("-keyout", f"{prefix}.key", "-out", f"{prefix}.crt", *options),
    )


async def issue_certificate(replica: Replica) -> None:
    root = replica.directory.parent
    await create_certificate(
        replica.directory / "replica",
        replica.name,
        *("-CA", root / "ca.crt", "-CAkey", root / "ca.key"),
        *("-addext", "basicConstraints=CA:FALSE"),
        *("-addext", f"subjectAltName=DNS:{replica.name},IP:{LOOPBACK}"),
        *("-addext", "extendedKeyUsage=serverAuth,clientAuth"),
    )
