import json
import re
import subprocess
from pathlib import Path

import aiohttp
import pytest

ROOT = Path(__file__).parents[3]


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
    assert set(re.findall(r"^# HELP (\w+) \w", metrics, re.MULTILINE)) == names
    manual = (ROOT / "docs/monitoring.md").read_text()
    assert set(re.findall(r"`(recallstore_\w+)`", manual)) - names == set()


def test_every_alert_is_tested_and_documented():
    def find_alert_names(path):
        return set(re.findall(r"Recallstore[A-Z]\w+", (ROOT / path).read_text()))

    expected = find_alert_names("deploy/prometheus/alerts.yml")
    assert find_alert_names("deploy/prometheus/alerts.test.yml") == expected
    rules = (ROOT / "deploy/prometheus/alerts.yml").read_text().split("- alert: ")[1:]
    assert [rule for rule in rules if not re.search("description: |runbook: ", rule)] == []
    critical_names = {rule.split()[0] for rule in rules if "severity: critical" in rule}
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
