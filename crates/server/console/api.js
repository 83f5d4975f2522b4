// Requests to the replica that served the page, and the response fields that the console uses.

/** @typedef {{done_bytes: number, total_bytes: number}} Progress */
/** @typedef {"ready" | "catching_up" | "isolated" | "unreachable"} State */
/** @typedef {{name: string, state: State, entries_behind: number, entries_ahead: number}} Peer */
/** @typedef {{request_count: number, failure_count: number, latency_counts: number[]}} RequestTotals */
/**
 * @typedef {object} Report
 * @property {string} origin
 * @property {string} shard_id
 * @property {string} shard_phase
 * @property {State} state
 * @property {number} uptime_seconds
 * @property {number} entry_count
 * @property {number} lag
 * @property {number | null} single_region_entry_count
 * @property {number} lost_entry_count
 * @property {Peer[]} peers
 * @property {Progress | null} rebuild
 * @property {Progress | null} compaction
 * @property {{backlog: number}} index
 * @property {{log_bytes: number, damage_pending_count: number}} counters
 * @property {{disk_free_bytes: number | null, disk_reserved_bytes: number, resident_bytes: number | null}} resources
 * @property {RequestTotals} reads
 * @property {RequestTotals} writes
 * @property {{state: string, progress: number, finding_count: number} | null} audit
 */
/** @typedef {{name: string, region: string, report: Report | null}} Member */
/** @typedef {{replica: string, latency_bounds_seconds: number[], members: Member[]}} Cluster */
/** @typedef {{id: string, text: string, metadata: object, updated_at: string, expires_at?: string, score?: number}} Memory */
/** @typedef {{origin: string, sequence: number}} EntryId */
/** @typedef {EntryId & {op: string, timestamp: string, text?: string, metadata?: object, expires_at?: string, lost_to?: EntryId, merged?: boolean}} Entry */
/** @typedef {{text: EntryId, embedding: EntryId, metadata: EntryId, expires_at?: EntryId, metadata_keys?: Record<string, EntryId>}} FieldSources */
/** @typedef {{assistant: string, id: string, lost: Entry, winner: Entry, fields: string[], metadata_keys: (string | null)[]}} Conflict */
/** @typedef {{current: Entry, stored?: Entry, history: Entry[], history_truncated?: boolean, held_by: string[], conflicts: Conflict[], fields?: FieldSources, expired_at?: string}} Trace */
/** @typedef {{id: string, start: string, end: string | null}} Shard */
/** @typedef {{request_id: string, replica: string, assistant: string, operation: string, outcome: string, finished_at: string, duration_seconds: number, phases: Record<string, number>}} SlowRequest */
/** @typedef {{assistants: {assistant: string, request_count: number, cpu_seconds: number}[], slow_requests: SlowRequest[], unreached_replicas: string[]}} Activity */

/** Behind a load balancer, the routes can have a path prefix. */
const BASE_URL = new URL("..", import.meta.url).href.slice(0, -1);
const KEY_ITEM = "recallstore-api-key";

export class ApiError extends Error {
  /** @param {{code: string, message: string}} detail */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export function hasApiKey() {
  return sessionStorage.getItem(KEY_ITEM) !== null;
}

/** @param {string} key */
export function storeApiKey(key) {
  sessionStorage.setItem(KEY_ITEM, key);
}

export function removeApiKey() {
  sessionStorage.removeItem(KEY_ITEM);
}

/**
 * Whether `value` has other significant digits than the JSON `source` that it was parsed from.
 * @param {number} value
 * @param {string} source
 */
function isRounded(value, source) {
  /** @param {string} text */
  const getDigits = (text) => text.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
  return getDigits(String(value)) !== getDigits(source);
}

/**
 * Keeps the numbers that JavaScript would round as raw JSON, so that metadata and filters are exact.
 * @param {string} text
 */
export function parseJson(text) {
  /** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
  const reviveValue = (_key, value, context) =>
    typeof value === "number" && context && isRounded(value, context.source)
      ? Reflect.get(JSON, "rawJSON")(context.source)
      : value;
  return JSON.parse(text, reviveValue);
}

/**
 * Sends a GET, or a POST if there is a `body`, and returns the parsed response.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 */
export async function sendRequest(path, signal, body) {
  const response = await fetch(BASE_URL + path, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${sessionStorage.getItem(KEY_ITEM)}` },
    body: JSON.stringify(body),
    cache: "no-store",
    signal,
  });
  if (response.headers.get("content-type") !== "application/json") {
    throw new Error(`the response has status ${response.status} and is not JSON`);
  }
  const json = parseJson(await response.text());
  if (!response.ok) throw new ApiError(json.error);
  return json;
}

/**
 * Browsers and proxies resolve `..`, and some decode `%2F`. So such a name or id moves to a query
 * parameter, and `-` replaces it in the path.
 * @param {string} assistant
 * @param {string} id
 */
export function buildTraceTarget(assistant, id) {
  /** @type {string[]} */
  const parameters = [];
  const [assistantSegment, idSegment] = Object.entries({ assistant, id }).map(([name, value]) => {
    if (/^[\w.~-]+$/.test(value) && value !== "." && value !== "..") return value;
    parameters.push(`${name}=${encodeURIComponent(value)}`);
    return "-";
  });
  const path = `/v1/assistants/${assistantSegment}/memories/${idSegment}/trace`;
  return parameters.length > 0 ? `${path}?${parameters.join("&")}` : path;
}
