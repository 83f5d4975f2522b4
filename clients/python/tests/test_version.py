"""The version has two sources, because the Python package must build outside the workspace."""

import json
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[3]


def test_client_changelog_executable_and_status_have_one_version(cluster):
    manifest = tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())
    expected = manifest["project"]["version"]

    releases = re.findall(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert releases[0] == expected
    assert expected not in releases[1:]
    assert cluster.run_command("--version").split() == ["recallstore", expected]
    assert expected in cluster.run_command("status").split()
    statuses = json.loads(cluster.run_command("status", "--json"))
    assert {status["version"] for status in statuses} == {expected}
