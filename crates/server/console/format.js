// Formats numbers, times and lists for display.

const INTEGER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const ROUNDED = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const LIST = new Intl.ListFormat("en-GB");
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

export const NO_VALUE = "–";

/** @param {number | null} value */
export function formatCount(value) {
  return value === null ? NO_VALUE : INTEGER.format(value);
}

/** @param {number | null} value */
export function formatCompactCount(value) {
  return value === null ? NO_VALUE : COMPACT.format(Math.round(value));
}

/** @param {number | null} byteCount */
export function formatBytes(byteCount) {
  if (byteCount === null) return NO_VALUE;
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${ROUNDED.format(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number | null} seconds */
export function formatLatency(seconds) {
  if (seconds === null) return NO_VALUE;
  if (seconds >= 1) return `${ROUNDED.format(seconds)} s`;
  if (seconds >= 1e-3) return `${ROUNDED.format(seconds * 1e3)} ms`;
  return `${INTEGER.format(seconds * 1e6)} µs`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.floor(seconds / 3600)} h`;
  return `${Math.floor(seconds / 86400)} days`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  return `${Math.floor(fraction * 100)}%`;
}

/** @param {number} milliseconds Since the Unix epoch. */
export function formatTime(milliseconds) {
  return new Date(milliseconds).toLocaleTimeString("en-GB");
}

/** @param {number | string} instant Milliseconds since the Unix epoch, or RFC 3339. */
export function formatDateTime(instant) {
  return new Date(instant).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
}

/** @param {string[]} names */
export function formatList(names) {
  return LIST.format(names);
}

/**
 * Returns the subject and verb of a sentence, such as "r1 and r2 are".
 * @param {string[]} names
 */
export function formatSubject(names) {
  return `${formatList(names)} ${names.length === 1 ? "is" : "are"}`;
}

/** @param {unknown} error */
export function formatError(error) {
  if (error instanceof DOMException && error.name === "TimeoutError") {
    return "The replica did not answer in time";
  }
  return error instanceof Error ? error.message : String(error);
}
