// Shows a memory's versions and the replicas that hold the current one.

/** @import { Conflict, Entry, EntryId, Trace } from "./api.js" */
import { buildTraceTarget, sendRequest } from "./api.js";
import { createBadge, createField, createHtml, createPlaceholder } from "./dom.js";
import { formatCount, formatDateTime, formatList } from "./format.js";

/** @param {{text?: string, metadata?: object, expires_at?: string}} content */
export function createContent({ text = "", metadata = {}, expires_at }) {
  const nodes = [createHtml("span", { class: "memory-text user-text" }, text)];
  if (Object.keys(metadata).length > 0) {
    nodes.push(createHtml("code", { class: "metadata user-text" }, JSON.stringify(metadata)));
  }
  if (expires_at) {
    nodes.push(createHtml("span", { class: "muted" }, `Expires ${formatDateTime(expires_at)}`));
  }
  return nodes;
}

/** @param {Conflict} conflict */
export function describeConflict({ winner, fields, metadata_keys }) {
  const names = [...fields, ...metadata_keys.map((key) => `metadata.${key ?? "(not shown)"}`)];
  return `${formatList(names)} to the ${winner.op} ${winner.sequence} of ${winner.origin}`;
}

/**
 * @param {string} assistant
 * @param {string} id
 * @param {AbortSignal} signal
 */
export async function loadTrace(assistant, id, signal) {
  /** @type {[Trace, {shards: {members: {name: string}[]}[]}]} */
  const [trace, { shards }] = await Promise.all([
    sendRequest(buildTraceTarget(assistant, id), signal),
    sendRequest("/v1/shards", signal),
  ]);
  /** @param {{name: string}} member */
  const isHolder = ({ name }) => trace.held_by.includes(name);
  // Only the members of the memory's own shard are to hold it.
  const members = shards.find((shard) => shard.members.some(isHolder))?.members ?? [];
  const unconfirmed = members.filter((member) => !isHolder(member));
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
  if (trace.expired_at) {
    const time = formatDateTime(trace.expired_at);
    summary.append(createField("Expired", time, createBadge("warning", "Not deleted yet")));
  }
  const entries = [trace.stored ?? trace.current, ...trace.history];
  const nodes = [
    summary,
    createHtml(
      "ol",
      {},
      ...(trace.stored ? [createMergedState(trace.current)] : []),
      ...entries.map((entry) => createVersion(entry, trace)),
    ),
  ];
  if (trace.history_truncated) nodes.push(createPlaceholder("Older versions are omitted."));
  return nodes;
}

/** @param {Entry} live */
function createMergedState(live) {
  const title = createHtml("b", {}, "merge of concurrent updates");
  const heading = createHtml("div", { class: "heading" }, title, createBadge("ok", "Current"));
  return createHtml("li", { class: "version" }, heading, ...createContent(live));
}

/**
 * Returns the names of the memory's current fields whose values come from `entry`.
 * @param {Entry} entry
 * @param {Trace} trace
 */
function listSuppliedFields(entry, { fields }) {
  if (!fields) return [];
  const { metadata_keys = {}, ...wholeFields } = fields;
  /** @param {Record<string, EntryId>} sources */
  const listNames = (sources) =>
    Object.entries(sources)
      .filter(([, { origin, sequence }]) => origin === entry.origin && sequence === entry.sequence)
      .map(([name]) => name);
  return [...listNames(wholeFields), ...listNames(metadata_keys).map((key) => `metadata.${key}`)];
}

/**
 * @param {Entry} entry
 * @param {Trace} trace
 */
function createVersion(entry, trace) {
  const suppliedFields = listSuppliedFields(entry, trace);
  const badges = [];
  if (entry === trace.current) badges.push(createBadge("ok", "Current"));
  else if (suppliedFields.length > 0) badges.push(createBadge("ok", "Partly current"));
  else if (!entry.lost_to) badges.push(createBadge("neutral", "Superseded"));
  if (entry.lost_to) badges.push(createBadge("warning", "Lost a conflict"));
  if (entry.merged) badges.push(createBadge("neutral", "Stores a merged state"));
  const time = createHtml("time", {}, formatDateTime(Number(BigInt(entry.timestamp) / 1_000_000n)));
  const version = createHtml(
    "li",
    { class: "version" },
    createHtml("div", { class: "heading" }, createHtml("b", {}, entry.op), ...badges, time),
    createHtml(
      "dl",
      {},
      createField("Origin", createHtml("code", {}, entry.origin)),
      createField("Sequence", formatCount(entry.sequence)),
      ...(entry.op === "delete" && entry.expires_at
        ? [createField("Expired", formatDateTime(entry.expires_at))]
        : []),
      ...(suppliedFields.length > 0 ? [createField("Supplies", suppliedFields.join(", "))] : []),
      ...trace.conflicts
        .filter(({ lost }) => lost.origin === entry.origin && lost.sequence === entry.sequence)
        .map((conflict) => createField("Lost", describeConflict(conflict))),
    ),
  );
  if (entry.text !== undefined) {
    version.append(...createContent(entry));
  } else if (entry.op !== "delete" && entry.op !== "erase") {
    version.append(
      createHtml("span", { class: "muted" }, "The content is purged, or needs an admin key."),
    );
  }
  return version;
}
