// The list of shards, each with the health that its own members report.

/** @import { Cluster, Shard } from "./api.js" */
import { sendRequest } from "./api.js";
import { createBadge, createHtml, createTable } from "./dom.js";
import { formatBytes, formatCount, formatError, NO_VALUE } from "./format.js";
import { getMemberState, HealthTracker, listReports, STATE_STYLES } from "./health.js";
import { Panel } from "./panel.js";

/** A split passes through these in order. */
const PHASES = ["proposed", "activated", "detached", "complete"];
/** It is below the time after which a panel removes its content. */
const SHARD_TIMEOUT_MS = 2500;

/**
 * Returns the cells that depend on the members' reports.
 * @param {Cluster} cluster
 */
function createHealthCells(cluster) {
  const { severity, title } = new HealthTracker().assessCluster(cluster, Date.now());
  const reports = listReports(cluster);
  const members = cluster.members.map((member) => {
    const style = STATE_STYLES[getMemberState(cluster, member)];
    const suffix = style.severity === "ok" ? "" : `: ${style.label.toLowerCase()}`;
    return createBadge(style.severity, member.name + suffix);
  });
  return [
    createBadge(severity, title),
    formatBytes(Math.max(...reports.map((report) => report.counters.log_bytes))),
    formatCount(Math.max(...reports.map((report) => report.entry_count))),
    PHASES.find((phase) => reports.some((report) => report.shard_phase === phase)) ?? NO_VALUE,
    createHtml("span", {}, ...members),
  ];
}

/**
 * @param {Shard} shard
 * @param {AbortSignal} signal
 */
async function loadRow({ id, start, end }, signal) {
  const shardSignal = AbortSignal.any([signal, AbortSignal.timeout(SHARD_TIMEOUT_MS)]);
  const cells = await sendRequest(`/v1/cluster?shard=${id}`, shardSignal).then(
    createHealthCells,
    (error) => [
      createBadge("critical", "No answer"),
      NO_VALUE,
      NO_VALUE,
      NO_VALUE,
      formatError(error),
    ],
  );
  /** @param {string | null} name */
  const createBound = (name) => createHtml("code", { class: "user-text" }, name || NO_VALUE);
  return [id, createBound(start), createBound(end), ...cells];
}

export function createShardPanel() {
  const panel = new Panel("shards", "");
  panel.showQuery(async (signal) => {
    /** @type {{shards: Shard[]}} */
    const { shards } = await sendRequest("/v1/shards", signal);
    const rows = await Promise.all(shards.map((shard) => loadRow(shard, signal)));
    const headings = ["Shard", "From", "Before", "Health", "Log", "Entries", "Split", "Members"];
    return { nodes: [createTable(headings, rows)] };
  });
  return panel;
}
