// Derives the state of members, links and the whole cluster from the members' reports.

/** @import { Cluster, Member, Report, State } from "./api.js" */
/** @import { Severity } from "./dom.js" */
import { formatCount, formatDuration, formatList, formatSubject, formatTime } from "./format.js";

/** @typedef {"partitioned" | "healing" | "connected"} Phase */
/** @typedef {{phase: Phase, severity: Severity, title: string, detail: string}} Health */
/** @typedef {{state: "up" | "down" | "unknown", lag: number | null}} Link */

/** Four seconds of 25,000 writes per second. */
const LAG_WARNING_ENTRIES = 100_000;

/** @type {Record<State, {severity: Severity, label: string}>} */
export const STATE_STYLES = {
  ready: { severity: "ok", label: "Ready" },
  catching_up: { severity: "warning", label: "Catching up" },
  isolated: { severity: "critical", label: "No peer" },
  unreachable: { severity: "critical", label: "Unreachable" },
};

/** @type {[Severity, string, (report: Report) => unknown][]} Most severe first. */
const PROBLEM_CHECKS = [
  ["critical", "The cluster audit found differences", (report) => report.audit?.finding_count],
  [
    "critical",
    "Disk space is low",
    ({ resources }) => (resources.disk_free_bytes ?? Infinity) < 2 * resources.disk_reserved_bytes,
  ],
  ["critical", "Entries are lost", (report) => report.lost_entry_count],
  ["warning", "Damaged data is being repaired", (report) => report.counters.damage_pending_count],
  ["warning", "The index backlog delays writes", (report) => report.index.backlog >= 0.7],
  ["warning", "A replica is catching up", (report) => report.state !== "ready"],
  ["warning", "Replication is behind", (report) => report.lag >= LAG_WARNING_ENTRIES],
];

/** @param {Cluster} cluster */
export function listReports(cluster) {
  return cluster.members.flatMap((member) => member.report ?? []);
}

/**
 * Returns the id of the shard that `cluster` describes, unless that is the only shard.
 * @param {Cluster} cluster
 */
export function getShardId({ members, replica }) {
  const id = members.find(({ name }) => name === replica)?.report?.shard_id;
  return id === "s" ? undefined : id;
}

/** @param {Cluster} cluster */
export function groupByRegion(cluster) {
  return [...Map.groupBy(cluster.members, (member) => member.region)];
}

/**
 * @param {Member} observer
 * @param {Member} member
 */
function findPeer(observer, member) {
  return observer.report?.peers.find((peer) => peer.name === member.name);
}

/** @param {Report} report */
function isIsolated({ peers }) {
  return peers.length > 0 && peers.every((peer) => peer.state === "unreachable");
}

/**
 * A member without a report may still be in contact with one that has reported.
 * @param {Cluster} cluster
 * @param {Member} member
 * @returns {State}
 */
export function getMemberState(cluster, member) {
  if (member.report?.state === "ready" && isIsolated(member.report)) return "isolated";
  if (member.report) return member.report.state;
  const states = cluster.members.map((observer) => findPeer(observer, member)?.state);
  return states.find((state) => state && state !== "unreachable") ?? "unreachable";
}

/**
 * The link's `lag` counts the entries that `source` holds and `target` lacks.
 * @param {Member} source
 * @param {Member} target
 * @returns {Link}
 */
export function getLink(source, target) {
  const [forward, backward] = [findPeer(source, target), findPeer(target, source)];
  if (!forward && !backward) return { state: "unknown", lag: null };
  if (forward?.state === "unreachable" || backward?.state === "unreachable") {
    return { state: "down", lag: forward?.entries_behind ?? null };
  }
  return { state: "up", lag: forward?.entries_behind ?? backward?.entries_ahead ?? null };
}

/**
 * The replicas of a region hold nearly the same entries, so each region counts its largest number.
 * @param {Cluster} cluster
 */
export function countSingleRegionEntries(cluster) {
  const counts = groupByRegion(cluster).map(([, members]) =>
    Math.max(...members.map((member) => member.report?.single_region_entry_count ?? 0)),
  );
  return counts.length > 1 ? counts.reduce((sum, count) => sum + count) : null;
}

/**
 * Returns null if all links are up.
 * @param {Cluster} cluster
 */
function describePartition(cluster) {
  const own = cluster.members.find(({ name }) => name === cluster.replica)?.report;
  // The fault is more likely this replica's own, such as a pause, than that of all others.
  if (own && isIsolated(own)) return `${cluster.replica} reaches no other member`;
  /** @param {Member} member */
  const isUnreachable = (member) => getMemberState(cluster, member) === "unreachable";
  const unreachable = groupByRegion(cluster).flatMap(([region, members]) =>
    members.every(isUnreachable)
      ? `region ${region}`
      : members.filter(isUnreachable).map((member) => member.name),
  );
  if (unreachable.length > 0)
    return `Partition or outage: ${formatSubject(unreachable)} unreachable`;
  const links = cluster.members.flatMap((source, index) =>
    cluster.members.slice(index + 1).map((target) => getLink(source, target)),
  );
  const downCount = links.filter((link) => link.state === "down").length;
  return downCount > 0 ? `Partial partition: ${downCount} of ${links.length} links down` : null;
}

/** @param {Cluster} cluster */
function describeWriters({ members }) {
  const writers = members.filter(
    ({ report }) =>
      report?.state === "ready" && report.peers.some(({ state }) => state === "ready"),
  );
  if (writers.length === 0) return "None of them accepts writes.";
  return `Writes are accepted by ${formatList(writers.map(({ name }) => name))}.`;
}

/** Follows the cluster from a partition through the exchange of its backlog to the heal. */
export class HealthTracker {
  /** @type {{startTime: number, targetEntryCount?: number} | null} */
  #partition = null;
  #lastHeal = "";

  /**
   * @param {Cluster} cluster
   * @param {number} time
   * @returns {Health}
   */
  assessCluster(cluster, time) {
    const title = describePartition(cluster);
    if (!title) return this.#assessHealing(cluster, time) ?? this.#assessReplicas(cluster);
    this.#partition = { startTime: this.#partition?.startTime ?? time };
    const detail =
      `Seen from ${cluster.replica} since ${formatTime(this.#partition.startTime)}. ` +
      `The figures cover the replicas that it reaches. ${describeWriters(cluster)}`;
    return { phase: "partitioned", severity: "critical", title, detail };
  }

  /**
   * @param {Cluster} cluster
   * @param {number} time
   * @returns {Health | null}
   */
  #assessHealing(cluster, time) {
    if (!this.#partition) return null;
    const reports = listReports(cluster);
    const isFirstSample = this.#partition.targetEntryCount === undefined;
    // A fixed target, because the lag never reaches zero while writes continue.
    this.#partition.targetEntryCount ??= Math.max(
      ...reports.map((each) => each.entry_count + each.lag),
    );
    const missingCount =
      this.#partition.targetEntryCount - Math.min(...reports.map((each) => each.entry_count));
    if (isFirstSample || missingCount > 0 || reports.some((each) => each.state !== "ready")) {
      const detail = `Entries left to replicate: ${formatCount(Math.max(missingCount, 0))}.`;
      return { phase: "healing", severity: "warning", title: "Healing: all links are up", detail };
    }
    const duration = formatDuration((time - this.#partition.startTime) / 1000);
    this.#lastHeal = ` Healed at ${formatTime(time)}, after ${duration}.`;
    this.#partition = null;
    return null;
  }

  /**
   * @param {Cluster} cluster
   * @returns {Health}
   */
  #assessReplicas(cluster) {
    const { members } = cluster;
    for (const [severity, title, hasProblem] of PROBLEM_CHECKS) {
      const affected = members.filter(({ report }) => report && hasProblem(report));
      const detail = `Reported by ${formatList(affected.map((member) => member.name))}.`;
      if (affected.length > 0) return { phase: "connected", severity, title, detail };
    }
    const silent = members.filter((member) => !member.report).map((member) => member.name);
    if (silent.length > 0) {
      const detail = `${formatSubject(silent)} connected, but did not report within a second.`;
      return { phase: "connected", severity: "warning", title: "A replica is slow", detail };
    }
    const shardId = getShardId(cluster);
    const subject = shardId ? `replicas of shard ${shardId}` : "replicas";
    const detail = `All ${members.length} ${subject} are ready and connected.${this.#lastHeal}`;
    return { phase: "connected", severity: "ok", title: "Healthy", detail };
  }
}
