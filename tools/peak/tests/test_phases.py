import pytest

from tools.peak.generator import merge_buckets
from tools.peak.phases import Replica, measure_recovery
from tools.peak.plan import Fault, Member
from tools.peak.replica_report import ReplicaReport
from tools.peak.sampler import MACHINE_STATES

HEAL_SECOND = 40


def build_replica(number, region, catch_up_seconds, cores=0.5):
    """It applies 1,000 entries a second, except from second 20 until its catch-up has ended."""
    progress = []
    for second in range(100):
        is_behind = 20 < second < HEAL_SECOND + catch_up_seconds
        sample = dict.fromkeys(MACHINE_STATES, 0) | {
            "time": second,
            "is_answering": 1,
            "ready": 1,
            "applied_entries": 1000 * (20 if is_behind and region == "r2" else second),
            # A replica does not know what it lacks until its links are up.
            "replication_lag_entries": 0,
            "index_backlog_ratio": 0,
            "is_rebuilding": 0,
            "unreachable_peer_count": 0,
            "cpu_seconds": cores * second,
            "user": cores * second,
            "idle": (1 - cores) * second,
        }
        progress.append(sample)
    member = Member(f"{region}-{number}", region, "s", "")
    return Replica(member, ReplicaReport([], progress, core_count=1), host_replica_count=1)


def test_recovery_names_the_quantiles_and_the_slow_machine():
    replicas = [build_replica(number, "r2", number) for number in range(1, 10)]
    replicas += [build_replica(10, "r2", 30, cores=1), build_replica(1, "r1", 0)]
    row = measure_recovery(Fault.parse("pause:r2@20+20"), replicas, 0).format_row()
    assert row[1:4] == ["10", "5 / 9 / 30", "0.5"]
    assert row[4].startswith(
        "55% computing, 0% network and other processes, 0% disk, 0% steal, 45%"
    )
    assert row[5].startswith("r2-10: ")
    assert "slower" in row[5]


def test_replica_that_never_recovers_is_reported():
    replicas = [build_replica(1, "r2", 1000), build_replica(1, "r1", 0)]
    row = measure_recovery(Fault.parse("kill:r2-1@20+20"), replicas, 0).format_row()
    assert row[2] == "never / never / never"


def test_rebuild_ends_after_a_kill_that_came_late():
    replica = build_replica(1, "r1", 0)
    for sample in replica.report.progress[25:]:
        sample["cpu_seconds"] -= 12.5
        sample["is_rebuilding"] = sample["time"] < 71
    row = measure_recovery(Fault.parse("delete-index:r1-1@20+1"), [replica], 0).format_row()
    assert row[2] == "50 / 50 / 50"


def test_saved_report_keeps_the_counters_and_summarizes_the_log(tmp_path):
    report = build_replica(1, "r1", 0).report
    report.samples = [
        {"time": 5.25, "stored log": 3e9},
        {"time": 10, "thread peer": 1.5, "other": 1},
    ]
    lines = [f"2027-01-10T12:00:00Z  WARN closing a link peer=r1-{number}" for number in range(99)]
    (tmp_path / "log").write_text("\n".join(lines))
    report.add_log(tmp_path / "log")
    report.save(tmp_path / "report")
    loaded = ReplicaReport.load(tmp_path / "report")
    assert loaded.progress == report.progress
    assert loaded.samples == [
        pytest.approx({"time": 5.25, "stored log": 3e9, "thread peer": 0}),
        {"time": 10, "stored log": 0, "thread peer": 1.5},
    ]
    assert loaded.warning_counts == {"WARN closing a link peer=N-N": 99}


def test_merged_buckets_round_up_and_keep_the_limit_of_one_second():
    for latency in (1, 777, 49_000, 1_000_000, 1_000_001, 10_000_000):
        [(bound, count)] = merge_buckets([[latency, 3], [latency, 4]])
        assert latency <= bound <= 1.045 * latency
        assert (count, bound > 1e6) == (7, latency > 1e6)
