/** Converts arguments to the form of the HTTP API and responses from it, without loss. */

import type { Embedding, Scope } from "./types.js";

const MAX_BODY_BYTES = 32 << 20;
const MAX_DIMENSION = 4096;
const JSON_STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** The keys inside these fields are data, so they keep their spelling. */
const VERBATIM_FIELDS = new Set(["metadata", "metadata_keys", "watermark", "shard_watermarks"]);

export type Fields = Record<string, unknown>;

/** Renames the options in `fields` to snake case. The replica refuses those that are unknown. */
export function encodeFields(fields: object): Fields {
  const encoded: Fields = {};
  for (const [name, value] of Object.entries(fields)) {
    if (value === undefined) continue;
    if (name === "filter") checkFilter(name, value);
    encoded[name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`)] =
      name === "embedding" && value !== null ? encodeEmbedding(value) : value;
  }
  return encoded;
}

/** Rejects options that neither the client nor a replica would read, such as misspelled ones. */
export function rejectUnknownOptions(options: object): void {
  const [name] = Object.entries(options).find(([, value]) => value !== undefined) ?? [];
  if (name !== undefined) throw new TypeError(`the option ${name} is not supported here`);
}

/** JSON would omit an undefined or inherited condition, and the filter would then match more. */
function checkFilter(path: string, value: unknown): void {
  if (value === undefined) throw new TypeError(`${path} is undefined, but must be a JSON value`);
  if (typeof value !== "object" || value === null) return;
  // The prototype of a plain object of any realm has no prototype.
  const hasInheritance = Object.getPrototypeOf(Object.getPrototypeOf(value) ?? Object.prototype);
  if (hasInheritance && getTypeTag(value) === "Object" && !("toJSON" in value)) {
    throw new TypeError(`${path} has a custom prototype, but must be a plain object`);
  }
  for (const [key, child] of Object.entries(value)) checkFilter(`${path}.${key}`, child);
}

function encodeEmbedding(embedding: Embedding): string {
  if (typeof embedding === "string") return embedding;
  // The elements of a `Buffer` are bytes, which would be misread as the values.
  if (!Array.isArray(embedding) && !/Float\d+Array/.test(getTypeTag(embedding))) {
    throw new TypeError("embedding must be an array, a Float32Array, a Float64Array or base64");
  }
  if (embedding.length > MAX_DIMENSION) {
    throw new TypeError(`embedding has ${embedding.length} values; the limit is ${MAX_DIMENSION}`);
  }
  const view = new DataView(new ArrayBuffer(4 * embedding.length));
  for (let index = 0; index < embedding.length; index++) {
    const value = embedding[index];
    if (typeof value !== "number") throw new TypeError(`embedding[${index}] must be a number`);
    view.setFloat32(4 * index, value, true);
  }
  return btoa(Reflect.apply(String.fromCharCode, null, new Uint8Array(view.buffer)));
}

function getTypeTag(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Writes a `bigint` as an integer, and rejects the values that JSON would silently change. */
export function encodeBody(body: Fields): string {
  let marker = "";
  let text = JSON.stringify(body, function (this: Fields, key, value: unknown) {
    const original = this[key];
    if (typeof original === "bigint") {
      marker ||= crypto.randomUUID();
      return marker + original;
    }
    if (typeof value === "string" || (value === undefined && !Array.isArray(this))) return value;
    const tag = getTypeTag(original);
    if ((tag === "Number" || tag === "Date") && !Number.isFinite(value)) {
      throw new TypeError(`${key} is ${original}, which JSON cannot represent`);
    }
    if (!/^(Object|Array|Number|Boolean|Null)$/.test(tag)) {
      throw new TypeError(`${key} has the type ${tag}, which JSON cannot represent`);
    }
    return value;
  });
  if (marker) text = text.replace(new RegExp(`"${marker}(-?\\d+)"`, "g"), "$1");
  // A replica may close the connection of an oversized write, which leaves its outcome unknown.
  if (3 * text.length > MAX_BODY_BYTES && new Blob([text]).size > MAX_BODY_BYTES) {
    throw new TypeError(`the request body exceeds ${MAX_BODY_BYTES} bytes`);
  }
  return text;
}

/** Parses a response. Its fields get camel case, and an unsafe integer becomes a `bigint`. */
export function decodeBody(text: string): unknown {
  if (!/[:,[]\s*-?\d{16}/.test(text)) return decodeFields(JSON.parse(text));
  const marker = crypto.randomUUID();
  const marked = text.replace(JSON_STRING_OR_NUMBER, (literal) =>
    /^-?\d{16,}$/.test(literal) && !Number.isSafeInteger(Number(literal))
      ? `"${marker}${literal}"`
      : literal,
  );
  const reviveInteger = (_: string, value: unknown) =>
    typeof value === "string" && value.startsWith(marker)
      ? BigInt(value.slice(marker.length))
      : value;
  return decodeFields(JSON.parse(marked, reviveInteger));
}

function decodeFields(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(decodeFields);
  const decoded: Fields = {};
  for (const [name, child] of Object.entries(value)) {
    const key = name.includes("_")
      ? name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase())
      : name;
    if (name === "embedding" && Array.isArray(child)) {
      decoded[key] = Float32Array.from(child, Number);
    } else {
      decoded[key] = VERBATIM_FIELDS.has(name) ? child : decodeFields(child);
    }
  }
  return decoded;
}

/** The message omits `value`, which may be a secret. */
export function checkHeader(name: string, value: string): string {
  if (typeof value !== "string" || !/^[ -~]{1,4096}$/.test(value) || !value.trim()) {
    throw new TypeError(`${name} must be a string of 1 to 4096 printable ASCII characters`);
  }
  return value.trim();
}

/** A replica treats an empty query parameter as absent, so an empty name must not be sent. */
export function checkName(parameter: string, name: string): string {
  if (typeof name !== "string" || name === "" || /\p{Surrogate}/u.test(name)) {
    throw new TypeError(`${parameter} must be a non-empty string without unpaired surrogates`);
  }
  return name;
}

/** Fills the `{segments}` of `route`. A name that a proxy could rewrite moves to the query. */
export function buildTarget(
  route: string,
  segments: Record<string, string>,
  query: Record<string, string | number | boolean | undefined> = {},
): string {
  const parameters = Object.entries(query).filter(([, value]) => value !== undefined);
  const path = route.replace(/\{(\w+)\}/g, (_, parameter: string) => {
    const name = checkName(parameter, segments[parameter] as string);
    if (/^(?!\.\.?$)[\w.~-]+$/.test(name)) return name;
    parameters.push([parameter, name]);
    return "-";
  });
  const pairs = parameters.map(([name, value]) => `${name}=${encodeURIComponent(`${value}`)}`);
  return pairs.length > 0 ? `${path}?${pairs.join("&")}` : path;
}

export function encodeScope(scope: Exclude<Scope, string>): Fields {
  if (Array.isArray(scope)) return { assistants: scope };
  const prefix = (scope as { prefix: string } | undefined)?.prefix;
  if (typeof prefix !== "string") {
    throw new TypeError("scope must be a name, an array of names, or { prefix: string }");
  }
  return prefix === "" ? { assistants: "all" } : { assistant_prefix: prefix };
}
