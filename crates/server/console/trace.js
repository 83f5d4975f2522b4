// Shows a memory's versions and the replicas that hold the current one.

/** @import { Cluster, Entry, Trace } from "./api.js" */
import { encodePathSegment, sendRequest } from "./api.js";
import { createBadge, createField, createHtml, createPlaceholder } from "./dom.js";
import { formatCount, formatDateTime } from "./format.js";

/** @param {{text?: string, metadata?: object}} content */
export function createContent({ text = "", metadata = {} }) {
  const nodes = [createHtml("span", { class: "memory-text user-text" }, text)];
  if (Object.keys(metadata).length > 0) {
    nodes.push(createHtml("code", { class: "metadata user-text" }, JSON.stringify(metadata)));
  }
  return nodes;
}

/**
 * @param {string} assistant
 * @param {string} id
 * @param {AbortSignal} signal
 */
export async function loadTrace(assistant, id, signal) {
  const path = `/v1/assistants/${encodePathSegment(assistant)}/memories/${encodePathSegment(id)}/trace`;
  /** @type {[Trace, Cluster]} */
  const [trace, cluster] = await Promise.all([
    sendRequest(path, signal),
    sendRequest("/v1/cluster", signal),
  ]);
  const unconfirmed = cluster.members.filter(({ name }) => !trace.held_by.includes(name));
  const summary = createHtml(
    "dl",
    {},
    createField("Id", createHtml("code", { class: "user-text" }, id)),
    createField("Held by", ...trace.held_by.map((name) => createBadge("ok", name))),
  );
  if (unconfirmed.length > 0) {
    summary.append(
      createField("Unconfirmed", ...unconfirmed.map(({ name }) => createBadge("warning", name))),
    );
  }
  const nodes = [
    summary,
    createHtml("ol", {}, ...[trace.current, ...trace.history].map(createVersion)),
  ];
  if (trace.history_truncated) nodes.push(createPlaceholder("Older versions are omitted."));
  return nodes;
}

/**
 * @param {Entry} entry
 * @param {number} index
 * @param {Entry[]} entries Greatest version first.
 */
function createVersion(entry, index, entries) {
  // Only a concurrent write can rank below one with an earlier timestamp.
  const isConflictLoser = entries
    .slice(0, index)
    .some((greater) => BigInt(greater.timestamp) < BigInt(entry.timestamp));
  let badge = createBadge("neutral", "Superseded");
  if (index === 0) badge = createBadge("ok", "Current");
  else if (isConflictLoser) badge = createBadge("warning", "Lost a conflict");
  const time = createHtml("time", {}, formatDateTime(Number(BigInt(entry.timestamp) / 1_000_000n)));
  const version = createHtml(
    "li",
    { class: "version" },
    createHtml("div", { class: "heading" }, createHtml("b", {}, entry.op), badge, time),
    createHtml(
      "dl",
      {},
      createField("Origin", createHtml("code", {}, entry.origin)),
      createField("Sequence", formatCount(entry.sequence)),
    ),
  );
  if (entry.text !== undefined) {
    version.append(...createContent(entry));
  } else if (entry.op !== "delete" && entry.op !== "erase") {
    version.append(createHtml("span", { class: "muted" }, "Compaction has removed the content."));
  }
  return version;
}
