// Turns the members' cumulative counters into rates and percentiles.

/** @import { Cluster, Report } from "./api.js" */

/** @typedef {{rate: number, failureRate: number, latencyRates: number[]}} Traffic Per second. */
/** @typedef {{reads: Traffic, writes: Traffic}} MemberTraffic */

export class TrafficMeter {
  /** @type {Map<string, Report>} */
  #previousReports = new Map();

  /**
   * Returns the traffic since the previous report of each member that has not restarted.
   * @param {Cluster} cluster
   */
  measureTraffic(cluster) {
    /** @type {Map<string, MemberTraffic>} */
    const traffic = new Map();
    for (const { name, report } of cluster.members) {
      if (!report) continue;
      const previous = this.#previousReports.get(name);
      this.#previousReports.set(name, report);
      if (previous?.origin === report.origin && previous.uptime_seconds < report.uptime_seconds) {
        const reads = subtractReports(report, previous, "reads");
        traffic.set(name, { reads, writes: subtractReports(report, previous, "writes") });
      }
    }
    return traffic;
  }
}

/**
 * @param {Report} report
 * @param {Report} previous
 * @param {"reads" | "writes"} kind
 * @returns {Traffic}
 */
function subtractReports(report, previous, kind) {
  const seconds = report.uptime_seconds - previous.uptime_seconds;
  const [after, before] = [report[kind], previous[kind]];
  const failureCount = after.failure_count - before.failure_count;
  return {
    rate: Math.max(after.request_count - before.request_count - failureCount, 0) / seconds,
    failureRate: failureCount / seconds,
    latencyRates: after.latency_counts.map(
      (count, index) => (count - before.latency_counts[index]) / seconds,
    ),
  };
}

/**
 * @param {Traffic[]} parts
 * @returns {Traffic | undefined}
 */
export function sumTraffic(parts) {
  if (parts.length === 0) return undefined;
  return parts.reduce((sum, part) => ({
    rate: sum.rate + part.rate,
    failureRate: sum.failureRate + part.failureRate,
    latencyRates: sum.latencyRates.map((rate, index) => rate + part.latencyRates[index]),
  }));
}

/**
 * Interpolates within a bucket, as Prometheus does. Returns null if there was no request.
 * @param {Traffic | undefined} traffic
 * @param {number[]} bounds
 * @param {number} quantile
 */
export function estimateLatency(traffic, bounds, quantile) {
  const rates = traffic?.latencyRates ?? [];
  let rank = quantile * rates.reduce((sum, rate) => sum + rate, 0);
  for (const [index, rate] of rates.entries()) {
    if (rate > 0 && rank <= rate) {
      const lower = bounds[index - 1] ?? 0;
      return lower + ((bounds[index] ?? lower) - lower) * (rank / rate);
    }
    rank -= rate;
  }
  return null;
}
