"""A whole run on this machine, with the debug builds."""

import re
import subprocess
import sys

from tools.harness.binary import DEFAULT_BINARY
from tools.harness.ports import reserve_ports
from tools.peak.summary import Run


def run_tool(*arguments):
    command = [sys.executable, "-m", "tools.peak", *arguments]
    return subprocess.check_output(command, text=True, cwd=DEFAULT_BINARY.parents[2], timeout=600)


def test_two_shards_serve_verified_answers_through_a_wiped_disk(tmp_path):
    with reserve_ports(24) as base_port:
        run_tool(
            "local",
            f"--results={tmp_path}",
            f"--data-directory={tmp_path}",
            f"--binary={DEFAULT_BINARY}",
            f"--generator={DEFAULT_BINARY}-bench",
            f"--base-port={base_port}",
            *("--shards=2", "--memories=3000", "--steps=150x12", "--threads=1"),
            *("--verify-assistants-one-in=2", "--verify-one-in=1", "--fault=wipe:r2-2@2+2"),
            *("--", "--hot-assistant-share=0.1", "--clients=2"),
        )
    summary = run_tool("summary", f"--results={tmp_path}")
    assert "12 replicas, of which 12 have reported" in summary
    assert "| Recovery from wipe:r2-2@2+2 | 1 |" in summary
    assert "exited with status" not in summary
    assert re.search(r"round trip in a region, ms \| [\d.]+ / [\d.]+ \|", summary)
    run = Run(tmp_path)
    assert len({report["start_time"] for report in run.generators}) == 1
    assert all(report["verified_count"] > 24 for report in run.generators)
    for name, report in run.replicas.items():
        assert report.progress[-1]["applied_entries"] > 100, name
    progress = [each for each in run.replicas["r2-2"].progress if each["time"] > run.start_time]
    assert not all(each["is_answering"] for each in progress)


def test_a_cluster_doubles_under_load_and_a_rebuild_keeps_its_vector_ids(tmp_path):
    with reserve_ports(24) as base_port:
        run_tool(
            "local",
            f"--results={tmp_path}",
            f"--data-directory={tmp_path}",
            f"--binary={DEFAULT_BINARY}",
            f"--generator={DEFAULT_BINARY}-bench",
            f"--base-port={base_port}",
            *("--memories=3000", "--steps=100x25", "--threads=1", "--grow-at=10"),
            *("--verify-assistants-one-in=2", "--verify-one-in=1", "--fault=delete-index:r2-2@1+1"),
        )
    summary = run_tool("summary", f"--results={tmp_path}")
    assert "`exit status 0`" in summary
    assert re.search(r"^\| r1-1 of s[01] \| [\d.]+ \([+-]\d+%\) \|", summary, re.MULTILINE)
    assert "vector ids were compared after 1 rebuilds" in summary
    shard_ids = [report.shard_id for report in Run(tmp_path).replicas.values()]
    assert sorted(shard_ids) == ["s0"] * 6 + ["s1"] * 6
