"""Runs scripts/build-release with stubs for its build tools, and lists the archive."""

import os
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[3] / "scripts/build-release"


def test_release_archive_has_the_upgrade_steps(tmp_path):
    wheel_path = tmp_path / "recallstore_server-0.whl"
    with zipfile.ZipFile(wheel_path, "w") as wheel:
        wheel.writestr("server.data/scripts/recallstore", "#!/bin/sh\necho recallstore 0\n")
    stubs = {
        "python3": "true",
        "pip": "true",
        "npm": 'if [ "$1" = pack ]; then touch "$3/recallstore-0.tgz"; fi',
        "maturin": f'cp "{wheel_path}" "${{@: -1}}"',
        "python": f'"{sys.executable}" "$@"',
    }
    for name, command in stubs.items():
        (tmp_path / name).write_text(f"#!/usr/bin/env bash\n{command}\n")
        (tmp_path / name).chmod(0o700)
    variables = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    subprocess.run([SCRIPT_PATH, tmp_path / "output"], env=variables, check=True)
    [archive_path] = tmp_path.glob("output/*.tar.gz")
    with tarfile.open(archive_path) as archive:
        file_names = {Path(name).name for name in archive.getnames()}
    assert "README.md" in file_names
    assert "CHANGELOG.md" in file_names
    assert {"recallstore-0.tgz", "nginx.conf"} <= file_names
    assert "recallstore-0.tgz" in (tmp_path / "output/SHA256SUMS").read_text()
