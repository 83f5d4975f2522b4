"""Python 3.13 verifies certificates strictly, and refused the CA that the manual created."""

import re
import subprocess
from pathlib import Path

DOCUMENT = Path(__file__).parents[3] / "docs/security.md"


def test_documented_certificates_pass_strict_verification(tmp_path):
    [commands] = re.findall(r"```sh\n(openssl req .*?)```", DOCUMENT.read_text(), re.DOTALL)
    (tmp_path / "r1-1").mkdir()
    subprocess.run(["sh", "-ec", commands], cwd=tmp_path, check=True)
    command = ["openssl", "verify", "-x509_strict", "-CAfile", "new-ca.crt", "r1-1/replica.crt"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
