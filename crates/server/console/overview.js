// The banner and the cluster view, updated from each response of GET /v1/cluster.

/** @import { Cluster } from "./api.js" */
/** @import { Series } from "./chart.js" */
/** @import { Health, Phase } from "./health.js" */
/** @import { Traffic } from "./traffic.js" */
import { ApiError } from "./api.js";
import { Chart } from "./chart.js";
import { createField, createHtml, getElement, updateChildren } from "./dom.js";
import {
  formatCompactCount,
  formatCount,
  formatError,
  formatLatency,
  formatTime,
} from "./format.js";
import {
  countSingleRegionEntries,
  getMemberState,
  groupByRegion,
  HealthTracker,
  listReports,
} from "./health.js";
import { createLinkMatrix, createReplicaTable } from "./tables.js";
import { createTopology } from "./topology.js";
import { estimateLatency, sumTraffic, TrafficMeter } from "./traffic.js";

/**
 * @typedef {object} Sample
 * @property {number} time
 * @property {Phase} phase
 * @property {Traffic | undefined} reads
 * @property {Traffic | undefined} writes
 * @property {number[]} latencyBounds
 * @property {number} largestLag
 * @property {number | null} singleRegionEntryCount
 */

const HISTORY_MS = 5 * 60_000;
const MAX_EVENT_COUNT = 100;
const COUNT_AXIS = { formatValue: formatCompactCount, minimumRange: 9 };
const LATENCY_AXIS = { formatValue: formatLatency, minimumRange: 1e-4 };

/**
 * @param {"reads" | "writes"} kind
 * @param {50 | 99} percentile
 * @returns {Series}
 */
function defineLatencySeries(kind, percentile) {
  return {
    label: `${kind === "reads" ? "Read" : "Write"} p${percentile}`,
    className: `${kind} p${percentile}`,
    getValue: (sample) => estimateLatency(sample[kind], sample.latencyBounds, percentile / 100),
  };
}

const TAIL_LATENCY_SERIES = [defineLatencySeries("reads", 99), defineLatencySeries("writes", 99)];

function createCharts() {
  return [
    new Chart(getElement("throughput-chart"), COUNT_AXIS, [
      { label: "Reads", className: "reads", getValue: ({ reads }) => reads?.rate ?? null },
      { label: "Writes", className: "writes", getValue: ({ writes }) => writes?.rate ?? null },
      {
        label: "Failed",
        className: "failures",
        getValue: ({ reads, writes }) =>
          reads && writes ? reads.failureRate + writes.failureRate : null,
      },
    ]),
    new Chart(getElement("latency-chart"), LATENCY_AXIS, [
      ...TAIL_LATENCY_SERIES,
      defineLatencySeries("reads", 50),
      defineLatencySeries("writes", 50),
    ]),
    new Chart(getElement("lag-chart"), COUNT_AXIS, [
      { label: "Largest lag", className: "lag", getValue: (sample) => sample.largestLag },
      {
        label: "In one region",
        className: "single-region",
        getValue: (sample) => sample.singleRegionEntryCount,
      },
    ]),
  ];
}

/**
 * @param {Cluster} cluster
 * @param {Sample} sample
 */
function createTotals(cluster, sample) {
  const ready = cluster.members.filter((member) => getMemberState(cluster, member) === "ready");
  // A region that does not report may have further entries of its own.
  const isLowerBound = groupByRegion(cluster).some(([, members]) =>
    members.every((member) => !member.report),
  );
  return [
    createField("Replicas ready", `${ready.length} of ${cluster.members.length}`),
    createField("Reads per second", formatCount(sample.reads?.rate ?? null)),
    createField("Writes per second", formatCount(sample.writes?.rate ?? null)),
    ...TAIL_LATENCY_SERIES.map(({ label, getValue }) =>
      createField(label, formatLatency(getValue(sample))),
    ),
    createField("Largest lag", formatCount(sample.largestLag)),
    createField(
      "Entries in one region",
      (isLowerBound ? "≥ " : "") + formatCount(sample.singleRegionEntryCount),
    ),
  ];
}

export class Overview {
  #healthTracker = new HealthTracker();
  #trafficMeter = new TrafficMeter();
  #charts = createCharts();
  /** @type {Sample[]} */
  #samples = [];
  #title = "";

  /** @param {Cluster} cluster */
  showCluster(cluster) {
    const time = Date.now();
    const health = this.#healthTracker.assessCluster(cluster, time);
    const traffic = this.#trafficMeter.measureTraffic(cluster);
    const peers = listReports(cluster).flatMap((report) => report.peers);
    /** @type {Sample} */
    const sample = {
      time,
      phase: health.phase,
      reads: sumTraffic([...traffic.values()].map((member) => member.reads)),
      writes: sumTraffic([...traffic.values()].map((member) => member.writes)),
      latencyBounds: cluster.latency_bounds_seconds,
      largestLag: Math.max(...peers.map((peer) => peer.entries_behind)),
      singleRegionEntryCount: countSingleRegionEntries(cluster),
    };
    this.#samples = [...this.#samples.filter((older) => older.time > time - HISTORY_MS), sample];

    this.#showHealth(health);
    getElement("cluster-view").classList.remove("stale");
    getElement("connection").textContent = `Connected to ${cluster.replica}`;
    updateChildren(getElement("totals"), ...createTotals(cluster, sample));
    updateChildren(getElement("topology"), createTopology(cluster));
    updateChildren(getElement("links"), createLinkMatrix(cluster));
    updateChildren(getElement("replicas"), createReplicaTable(cluster, traffic));
    for (const chart of this.#charts) chart.drawSamples(this.#samples);
  }

  /** @param {unknown} error */
  showFailure(error) {
    const time = formatTime(this.#samples.at(-1)?.time ?? Date.now());
    const detail = `${formatError(error)}. The last update was at ${time}. Every replica serves this console.`;
    if (error instanceof ApiError) {
      this.#showHealth({ severity: "warning", title: "This replica refuses the console", detail });
    } else {
      this.#showHealth({ severity: "critical", title: "This replica does not answer", detail });
    }
    getElement("cluster-view").classList.add("stale");
    getElement("connection").textContent = "Reconnecting";
  }

  /** @param {Omit<Health, "phase">} health */
  #showHealth({ severity, title, detail }) {
    const banner = getElement("banner");
    banner.className = severity;
    updateChildren(banner, createHtml("strong", {}, title), createHtml("span", {}, detail));
    if (title === this.#title) return;
    this.#title = title;
    document.title = `${title} · recallstore`;
    const events = getElement("events");
    events.prepend(
      createHtml("li", { class: severity }, createHtml("time", {}, formatTime(Date.now())), title),
    );
    events.children[MAX_EVENT_COUNT]?.remove();
  }
}
