import json
import re
import subprocess
from pathlib import Path

import aiohttp
import pytest
import yaml

ROOT = Path(__file__).parents[3]


def read_manual():
    return "\n".join(path.read_text() for path in ROOT.glob("docs/*.md"))


@pytest.mark.asyncio(loop_scope="session")
async def test_metrics_pass_promtool_and_match_the_alerts_and_the_manual(cluster):
    async def has_audit_passed():
        _, report = await cluster.transport.send_request("r1-1", "GET", "/v1/cluster/audit")
        return report.get("state") == "passed"

    await cluster.post_until_accepted(cluster.replicas[0], "/v1/cluster/audit")
    await cluster.wait_until("passed audit", has_audit_passed)
    async with aiohttp.request(
        "GET", cluster.transport.endpoints.urls["r1-1"] + "/metrics"
    ) as response:
        metrics = await response.text()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)

    rules = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    used_names = set(re.findall(r"\b(?:recallstore|process)_\w+", rules))
    assert used_names - set(re.findall(r"^\w+", metrics, re.MULTILINE)) == set()
    names = set(re.findall(r"^# TYPE (\w+)", metrics, re.MULTILINE))
    help_texts = dict(re.findall(r"^# HELP (\w+) (\w.*)", metrics, re.MULTILINE))
    assert set(help_texts) == names
    assert len(set(help_texts.values())) == len(names)
    outcomes = set(re.findall(r'outcome="(\w+)"', metrics))
    assert outcomes
    assert outcomes - set(re.findall(r"\w+", help_texts["recallstore_requests_total"])) == set()
    assert set(re.findall(r"`(recallstore_\w+)`", read_manual())) - names == set()


def test_every_alert_is_tested_and_documented():
    def find_alert_names(path):
        return set(re.findall(r"Recallstore[A-Z]\w+", (ROOT / path).read_text()))

    expected = find_alert_names("deploy/prometheus/alerts.yml")
    assert find_alert_names("deploy/prometheus/alerts.test.yml") == expected
    assert set(re.findall(r"Recallstore(?!Error)[A-Z]\w+", read_manual())) - expected == set()
    groups = yaml.safe_load((ROOT / "deploy/prometheus/alerts.yml").read_text())["groups"]
    rules = [rule for group in groups for rule in group["rules"]]
    for rule in rules:
        annotations = rule["annotations"]
        assert rule["labels"]["severity"] in ("warning", "critical"), rule["alert"]
        assert annotations.get("summary"), rule["alert"]
        assert annotations.get("description") or annotations.get("runbook"), rule["alert"]
    critical_names = {rule["alert"] for rule in rules if rule["labels"]["severity"] == "critical"}
    assert find_alert_names("docs/monitoring.md") == critical_names


def test_every_linked_runbook_exists():
    links = re.findall(
        r"(docs/\w+\.md)#([\w-]+)", (ROOT / "deploy/prometheus/alerts.yml").read_text()
    )
    assert links
    for path, anchor in links:
        headings = re.findall(r"^## (.+)", (ROOT / path).read_text(), re.MULTILINE)
        assert anchor in {heading.lower().replace(" ", "-") for heading in headings}, path


def test_errors_just_before_a_stop_fire_no_alert_about_requests(tmp_path):
    series = {
        'recallstore_requests_total{operation="add", outcome="ok"}': "0+100x12 stale",
        'recallstore_request_errors_total{code="no_peer", outcome="refused"}': "0x11 10 stale",
    }
    test = {
        "interval": "5s",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "alert_rule_test": [{"alertname": "RecallstoreRequestsFailing", "eval_time": "4m30s"}],
    }
    rules_path, test_path = ROOT / "deploy/prometheus/alerts.yml", tmp_path / "test.json"
    test_path.write_text(
        json.dumps({"rule_files": [str(rules_path)], "evaluation_interval": "5s", "tests": [test]})
    )
    result = subprocess.run(
        ["promtool", "test", "rules", test_path], capture_output=True, text=True
    )
    assert result.returncode == 0 or "no_peer" in result.stderr, result.stderr
    assert result.returncode == 0, result.stderr
