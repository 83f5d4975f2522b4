// The busiest assistants and the slowest requests of all replicas.

/** @import { Activity, SlowRequest } from "./api.js" */
import { sendRequest } from "./api.js";
import { createHtml, createPlaceholder, createTable } from "./dom.js";
import { formatCount, formatLatency, formatList, formatTime } from "./format.js";
import { Panel } from "./panel.js";

/** @param {string} assistant */
function createAssistantLink(assistant) {
  if (!assistant) return "All assistants";
  const href = `#memories?${new URLSearchParams({ assistant })}`;
  return createHtml("a", { href, class: "user-text" }, assistant);
}

/** @param {SlowRequest} request */
function describePhases({ phases }) {
  return Object.entries(phases)
    .filter(([, seconds]) => seconds >= 1e-3)
    .sort(([, first], [, second]) => second - first)
    .map(([name, seconds]) => `${name.replace("_", " ")} ${formatLatency(seconds)}`)
    .join(", ");
}

/** @param {AbortSignal} signal */
async function loadActivity(signal) {
  /** @type {Activity} */
  const activity = await sendRequest("/v1/cluster/activity", signal);
  const assistants = activity.assistants.map((each) => [
    createAssistantLink(each.assistant),
    formatLatency(each.cpu_seconds),
    formatCount(each.request_count),
  ]);
  const requests = activity.slow_requests.map((request) => [
    createAssistantLink(request.assistant),
    formatLatency(request.duration_seconds),
    describePhases(request),
    request.operation,
    request.outcome,
    request.replica,
    formatTime(Date.parse(request.finished_at)),
    createHtml("code", {}, request.request_id),
  ]);
  const headings = ["Assistant", "Duration", "Phases", "Operation", "Outcome", "Replica", "End"];
  const assistantTable =
    assistants.length > 0
      ? createTable(["Assistant", "CPU time", "Requests"], assistants)
      : createPlaceholder("No assistant had a request.");
  const requestTable =
    requests.length > 0
      ? createTable([...headings, "Request id"], requests)
      : createPlaceholder("No request took 100 ms.");
  const nodes = [
    createHtml("div", {}, createHtml("h3", {}, "Busiest assistants"), assistantTable),
    createHtml("div", {}, createHtml("h3", {}, "Slowest requests"), requestTable),
  ];
  if (activity.unreached_replicas.length > 0) {
    const text = `This omits ${formatList(activity.unreached_replicas)}, which did not answer.`;
    nodes.unshift(createHtml("p", { class: "error" }, text));
  }
  return { nodes };
}

export function createActivityPanel() {
  const panel = new Panel("activity", "");
  panel.showQuery(loadActivity);
  return panel;
}
