// The table of replicas and the matrix of links.

/** @import { Cluster, Member, Report } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { MemberTraffic } from "./traffic.js" */
import { createBadge, createHtml } from "./dom.js";
import {
  formatBytes,
  formatCompactCount,
  formatCount,
  formatDuration,
  formatPercent,
  NO_VALUE,
} from "./format.js";
import { getLink, getMemberState, STATE_STYLES } from "./health.js";

const LINK_SEVERITIES = { up: "ok", down: "critical", unknown: "neutral" };

/** @type {[string, (report: Report, traffic?: MemberTraffic) => Child][]} */
const REPORT_COLUMNS = [
  ["Activity", createActivities],
  ["Reads/s", (_, traffic) => formatCount(traffic?.reads.rate ?? null)],
  ["Writes/s", (_, traffic) => formatCount(traffic?.writes.rate ?? null)],
  ["Entries", (report) => formatCount(report.entry_count)],
  ["Lag", (report) => formatCount(report.lag)],
  ["Index backlog", (report) => formatPercent(report.index.backlog)],
  ["Log", (report) => formatBytes(report.counters.log_bytes)],
  ["Disk free", (report) => formatBytes(report.resources.disk_free_bytes)],
  ["Memory", (report) => formatBytes(report.resources.resident_bytes)],
  ["Uptime", (report) => formatDuration(report.uptime_seconds)],
];

/** @param {Report} report */
function createActivities({ state, entry_count, lag, rebuild, compaction, audit }) {
  /** @type {[string, number][]} */
  const activities = [];
  if (state === "catching_up") activities.push(["Catch-up", entry_count / (entry_count + lag)]);
  if (rebuild) activities.push(["Index rebuild", rebuild.done_bytes / rebuild.total_bytes]);
  if (compaction) activities.push(["Erasure", compaction.done_bytes / compaction.total_bytes]);
  if (audit?.state === "running") activities.push(["Cluster audit", audit.progress]);
  if (activities.length === 0) return audit ? `Cluster audit ${audit.state}` : NO_VALUE;
  const bars = activities.map(([name, fraction]) => {
    const value = Number.isNaN(fraction) ? 0 : fraction;
    return createHtml(
      "label",
      { class: "activity" },
      name,
      createHtml("progress", { value }),
      formatPercent(value),
    );
  });
  return createHtml("div", {}, ...bars);
}

/**
 * @param {string[]} headings
 * @param {Member[]} members
 * @param {(member: Member) => HTMLElement[]} createCells
 */
function createMemberTable(headings, members, createCells) {
  const header = createHtml(
    "tr",
    {},
    ...headings.map((text) => createHtml("th", { scope: "col" }, text)),
  );
  const rows = members.map((member) =>
    createHtml("tr", {}, createHtml("th", { scope: "row" }, member.name), ...createCells(member)),
  );
  return createHtml("table", {}, createHtml("thead", {}, header), createHtml("tbody", {}, ...rows));
}

/**
 * @param {Cluster} cluster
 * @param {Map<string, MemberTraffic>} traffic
 */
export function createReplicaTable(cluster, traffic) {
  const headings = ["Replica", "Region", "State", ...REPORT_COLUMNS.map(([heading]) => heading)];
  return createMemberTable(headings, cluster.members, (member) => {
    const { severity, label } = STATE_STYLES[getMemberState(cluster, member)];
    const values = REPORT_COLUMNS.map(([, formatCell]) =>
      member.report ? formatCell(member.report, traffic.get(member.name)) : NO_VALUE,
    );
    return [member.region, createBadge(severity, label), ...values].map((value) =>
      createHtml("td", {}, value),
    );
  });
}

/** @param {Cluster} cluster */
export function createLinkMatrix({ members }) {
  return createMemberTable(["", ...members.map((member) => member.name)], members, (source) =>
    members.map((target) => {
      if (source === target) return createHtml("td");
      const { state, lag } = getLink(source, target);
      const title = `The link from ${source.name} to ${target.name} is ${state}`;
      const text = { up: formatCompactCount(lag), down: "✕", unknown: "?" }[state];
      return createHtml("td", { class: LINK_SEVERITIES[state], title }, text);
    }),
  );
}
