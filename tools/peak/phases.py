"""When each replica finished a phase of a run, and where its machine's time went until then."""

import bisect
import collections
import itertools
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass

from tools.peak.plan import Fault, Member
from tools.peak.replica_report import ReplicaReport
from tools.peak.sampler import MACHINE_STATES, SHARD_PHASES, Sample

# The CPU time in which a replica could apply one entry; see README.md.
MIN_APPLY_SECONDS = 10.8e-6
# From this index backlog on, a replica slows its catch-up down.
SLOWING_BACKLOG_RATIO = 0.55
# A figure explains a late replica if it is this many times the median.
OUTLIER_RATIO = 1.2
TIME_PARTS = ("computing", "network and other processes", "disk", "steal", "idle")


@dataclass
class Replica:
    member: Member
    report: ReplicaReport
    host_replica_count: int

    def select_progress(self, start_time: float, end_time: float) -> list[Sample]:
        """Returns the samples from the last one at or before `start_time`, until `end_time`."""
        progress = self.report.progress
        start = bisect.bisect_right(progress, start_time, key=lambda sample: sample["time"])
        end = bisect.bisect_right(progress, end_time, key=lambda sample: sample["time"])
        return progress[max(start - 1, 0) : end]

    def get_applied_count(self, time: float) -> float:
        """Returns the entries in the replica's last answer until `time`."""
        samples = reversed(self.select_progress(time - 5, time))
        return next((each["applied_entries"] for each in samples if each["is_answering"]), 0)

    def find_time(self, start_time: float, is_finished: Callable[[Sample], bool]) -> float:
        samples = (each for each in self.report.progress if each["time"] >= start_time)
        return next(
            (each["time"] for each in samples if each["ready"] and is_finished(each)), math.inf
        )

    def find_exit_time(self, start_time: float) -> float:
        """Returns the first sample from `start_time` on whose CPU time has restarted at 0."""
        pairs = itertools.pairwise(self.select_progress(start_time, math.inf))
        times = (
            last["time"]
            for first, last in pairs
            if last.get("cpu_seconds", 0) < first.get("cpu_seconds", 0)
        )
        return next(times, math.inf)

    def measure_usage(self, start_time: float, end_time: float) -> collections.Counter[str]:
        """Returns the increases of the counters. Those of the process restart at 0 with it."""
        usage: dict[str, float] = collections.defaultdict(float)
        samples = self.select_progress(start_time, end_time)
        for first, last in itertools.pairwise(samples):
            seconds = last["time"] - first["time"]
            for state in MACHINE_STATES:
                usage[state] += (last[state] - first[state]) / self.host_replica_count
            first_cpu, last_cpu = first.get("cpu_seconds", 0), last.get("cpu_seconds", 0)
            usage["computing"] += last_cpu - first_cpu if last_cpu >= first_cpu else last_cpu
            usage["seconds"] += seconds
            usage["silent"] += seconds * (not last["is_answering"])
            usage["rebuild"] += seconds * last["is_answering"] * last["is_rebuilding"]
            usage["backlog"] += seconds * (last["index_backlog_ratio"] >= SLOWING_BACKLOG_RATIO)
        counts = [sample["applied_entries"] for sample in samples if sample["is_answering"]]
        usage["entries"] = max(counts, default=0) - min(counts, default=0)
        usage["machine"] = sum(usage[state] for state in MACHINE_STATES)
        usage["disk"] = usage["iowait"]
        busy_seconds = usage["machine"] - usage["idle"] - usage["iowait"] - usage["steal"]
        usage["network and other processes"] = busy_seconds - usage["computing"]
        return collections.Counter(usage)


@dataclass
class Phase:
    name: str
    start_time: float
    finish_times: list[tuple[Replica, float]]
    """A time is infinite if the replica never finished."""

    def format_row(self) -> list[str]:
        """Returns the cells under `PHASE_HEADER`."""
        seconds = [time - self.start_time for _, time in self.finish_times]
        cutoff_time = self.start_time + find_quantile(seconds, 0.9)
        usages = [
            replica.measure_usage(self.start_time, time) for replica, time in self.finish_times
        ]
        limit_seconds = max(
            usage["entries"]
            * MIN_APPLY_SECONDS
            * replica.host_replica_count
            / replica.report.core_count
            for (replica, _), usage in zip(self.finish_times, usages, strict=True)
        )
        replicas = [replica for replica, _ in self.finish_times]
        last_index = seconds.index(max(seconds))
        return [
            self.name,
            str(len(seconds)),
            format_finish_seconds(seconds, 0),
            f"{limit_seconds:.1f}",
            format_time_parts(replicas, self.start_time, cutoff_time),
            f"{replicas[last_index].member.name}: {explain_outlier(usages[last_index], usages)}",
        ]


PHASE_HEADER = [
    "Phase",
    "Replicas",
    "Half / 90% / last, s",
    "Limit, s",
    "Their machines' time until 90%",
    "The last one",
]


def find_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


def format_finish_seconds(seconds: list[float], precision: int) -> str:
    values = (find_quantile(seconds, quantile) for quantile in (0.5, 0.9, 1))
    return " / ".join("never" if each == math.inf else f"{each:.{precision}f}" for each in values)


def format_time_parts(replicas: list[Replica], start_time: float, end_time: float) -> str:
    total: collections.Counter[str] = collections.Counter()
    for replica in replicas:
        total.update(replica.measure_usage(start_time, end_time))
    if not total["machine"]:
        return "no samples"
    text = ", ".join(f"{max(total[part], 0) / total['machine']:.0%} {part}" for part in TIME_PARTS)
    return f"{text}; slowed by the index backlog for {total['backlog'] / total['seconds']:.0%}"


def explain_outlier(usage: collections.Counter[str], usages: list[collections.Counter[str]]) -> str:
    """Names the figures in which one replica's `usage` stands out from the median of `usages`."""

    def compute_ratio(get_figure: Callable[[collections.Counter[str]], float]) -> float:
        median = statistics.median(map(get_figure, usages))
        return get_figure(usage) / median if median else 1

    work_ratio = compute_ratio(lambda each: each["entries"])
    cost_ratio = compute_ratio(lambda each: each["entries"] and each["computing"] / each["entries"])
    seconds, machine_seconds = max(usage["seconds"], 1), max(usage["machine"], 1)
    causes = [
        (usage["silent"] > 0.2 * seconds, f"no answer for {usage['silent']:.0f} s"),
        (usage["rebuild"] > 0.2 * seconds, f"index rebuild for {usage['rebuild']:.0f} s"),
        (work_ratio > OUTLIER_RATIO, f"more work, {work_ratio:.1f} times the entries"),
        (cost_ratio > OUTLIER_RATIO, f"slower, {cost_ratio:.1f} times the CPU for each entry"),
        (usage["steal"] > 0.1 * machine_seconds, f"{usage['steal'] / machine_seconds:.0%} steal"),
        (usage["disk"] > 0.2 * machine_seconds, f"{usage['disk'] / machine_seconds:.0%} disk"),
        (usage["backlog"] > 0.2 * seconds, f"index backlog for {usage['backlog']:.0f} s"),
    ]
    default = (
        "waiting for others" if usage["idle"] > 0.3 * machine_seconds else "busy like the others"
    )
    return "; ".join(text for applies, text in causes if applies) or default


def measure_start(replicas: list[Replica]) -> Phase:
    start_time = min(replica.report.progress[0]["time"] for replica in replicas)
    times = [(replica, replica.find_time(start_time, lambda _: True)) for replica in replicas]
    return Phase("Start, until ready", start_time, times)


def measure_application(
    name: str, replicas: list[Replica], start_time: float, end_time: float
) -> Phase:
    """Returns when each replica had the entries that any member of its shard has at `end_time`."""
    targets: dict[str, float] = collections.defaultdict(float)
    for replica in replicas:
        shard_id = replica.member.shard_id
        targets[shard_id] = max(targets[shard_id], replica.get_applied_count(end_time))

    def find_time(replica: Replica) -> float:
        target = targets[replica.member.shard_id]
        return replica.find_time(start_time, lambda sample: sample["applied_entries"] >= target)

    return Phase(name, start_time, [(replica, find_time(replica)) for replica in replicas])


def measure_growth(
    replicas: list[Replica], new_replicas: list[Replica], start_time: float
) -> list[Phase]:
    """Returns when the new replicas had caught up, and when all had reached each later phase."""

    def find_phase_time(replica: Replica, name: str) -> float:
        # The parent's phase is `complete` too, so only the samples of a child count.
        depth = min(each["shard_depth"] for each in replica.report.progress if each["shard_phase"])
        return replica.find_time(
            start_time,
            lambda each: (
                each["shard_depth"] > depth and each["shard_phase"] > SHARD_PHASES.index(name)
            ),
        )

    def measure_phase(name: str) -> Phase:
        times = [(replica, find_phase_time(replica, name)) for replica in replicas]
        return Phase(f"Growth, until {name}", start_time, times)

    times = [(replica, replica.find_time(start_time, lambda _: True)) for replica in new_replicas]
    return [Phase("Growth, until ready", start_time, times), *map(measure_phase, SHARD_PHASES[1:])]


def measure_recovery(fault: Fault, replicas: list[Replica], traffic_start_time: float) -> Phase:
    """A replica has recovered once it is ready, has its index, and lags by at most a second."""
    fault_time = traffic_start_time + fault.start_seconds
    end_time = traffic_start_time + fault.end_seconds
    shards = collections.defaultdict(list)
    for replica in replicas:
        shards[replica.member.shard_id].append(replica)

    def find_time(replica: Replica) -> float:
        normal_rate = replica.measure_usage(fault_time - 10, fault_time)["entries"] / 10

        def has_recovered(sample: Sample) -> bool:
            peers = shards[replica.member.shard_id]
            # The lag is 0 until the links are up again, so the peers' own counts are needed too.
            target = max(peer.get_applied_count(sample["time"] - 1) for peer in peers)
            return (
                sample["applied_entries"] >= target
                and sample["replication_lag_entries"] <= normal_rate
                and not sample["is_rebuilding"]
                and not (fault.kind == "partition" and sample["unreachable_peer_count"])
            )

        # The sample of vector ids delays the kill, possibly beyond `end_time`.
        exit_time = replica.find_exit_time(fault_time) if fault.kind == "delete-index" else 0
        return replica.find_time(max(end_time, exit_time), has_recovered)

    affected = [replica for replica in replicas if fault.affects_member(replica.member)]
    times = [(replica, find_time(replica)) for replica in affected]
    return Phase(f"Recovery from {fault}", end_time, times)
