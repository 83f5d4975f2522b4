import { checkHeader } from "./encoding.js";

/** `fetch` sends the token as one header line, of which nginx accepts 8 KiB by default. */
export const MAX_HEADER_TOKEN_BYTES = 6000;
/** This leaves room in that line for the single parts of the latest and the required shards. */
const MAX_UNMERGED_BYTES = 7000;
/** A replica returns this many of the latest unknown puts. */
const MAX_UNKNOWN_PUT_COUNT = 32;
/** A write with more puts gets one part for all ids of its assistant. */
const MAX_NAMED_ID_COUNT = 8;
const GENERATED_KEY = /^recallstore-v2\.\d+\.([0-9a-f]{32})$/;

export type Parts = readonly string[];

/** The shards whose parts a request must send, and those that it sends next if they fit. */
export interface ShardSelection {
  requiredIds: string[];
  preferredIds: string[];
}

/** A session's token: a list of parts, with the most recently changed one last. */
export class SessionToken {
  parts: Parts;
  /** The time of the session's latest key, which no part has if that write is unacknowledged. */
  lastKeyTimeNs = 0n;

  constructor(text: string) {
    const parts = text.split(",").filter((part) => part.trim());
    this.parts = [...new Set(parts.map((part) => checkHeader("each part of token", part)))];
    if (this.parts.some(isPlaceholder)) {
      throw new TypeError("token has a placeholder for a shard's part; use client.token");
    }
  }

  mergeResponse(sentParts: Parts, received: string): void {
    this.parts = replaceParts(this.parts, sentParts, received);
  }

  /** Adds the parts that make a replica look for these puts before it updates one of `ids`. */
  recordUnknownPuts(assistant: string, ids: readonly string[], timeNs: bigint, key: string): void {
    const buildPart = (name: string) => `AA~${timeNs}~${computeCrc32(name)}`;
    // With the nonce, a replica that holds the write updates the other ids without a wait.
    const nonce = GENERATED_KEY.exec(key)?.[1];
    const added =
      ids.length > MAX_NAMED_ID_COUNT
        ? [buildPart(assistant) + (nonce ? `~${nonce}` : "")]
        : ids.map((id) => buildPart(`${assistant}\0${id}`));
    const unknownPuts = [...new Set([...this.parts.filter(isUnknownPut), ...added])];
    this.parts = [
      ...this.parts.filter((part) => !isUnknownPut(part)),
      ...unknownPuts.slice(-MAX_UNKNOWN_PUT_COUNT),
    ];
  }
}

/** A part that came back unchanged is not added, since another response may have replaced it. */
export function replaceParts(parts: Parts, sentParts: Parts, received: string): Parts {
  const sent = new Set(sentParts);
  const returned = new Set(received.split(","));
  const added = [...returned].filter((part) => part && !sent.has(part) && !isPlaceholder(part));
  const kept = parts.filter((part) => (sent.has(part) ? returned.has(part) : !returned.has(part)));
  return [...kept, ...added];
}

/** Returns the required and the latest parts, then others while they fit, and placeholders. */
export function selectParts(parts: Parts, { requiredIds, preferredIds }: ShardSelection): Parts {
  if (countBytes(parts) <= MAX_HEADER_TOKEN_BYTES) return parts;
  const [latestNs, groups] = [findLatestTime(parts), groupByShard(parts)];
  const latestId = [...groups].find(([, group]) => findLatestTime(group) === latestNs)?.[0];
  const selected = parts.filter(isUnknownPut);
  let byteCount = countFixedBytes(parts, groups);
  for (const shardId of new Set([
    latestId ?? "s",
    ...requiredIds,
    ...preferredIds,
    ...groups.keys(),
  ])) {
    const [group, placeholder] = [groups.get(shardId), `.${shardId}`];
    if (!group) continue;
    byteCount += countBytes(group) - countBytes([placeholder]);
    const isRequired = shardId === latestId || requiredIds.includes(shardId);
    selected.push(...(isRequired || byteCount <= MAX_HEADER_TOKEN_BYTES ? group : [placeholder]));
  }
  return selected;
}

/**
 * Returns one header's worth of the parts that share their shard, if a request may not hold them.
 * A shard's ranges come last, because a replica drops a range without the signed part of its origin.
 */
export function selectPartsToMerge(parts: Parts): Parts {
  if (countBytes(parts) <= MAX_HEADER_TOKEN_BYTES) return [];
  const groups = groupByShard(parts);
  const shared = [...groups.values()]
    .filter((group) => group.length > 1)
    .flatMap((group) => [...group.filter((part) => !isRange(part)), ...group.filter(isRange)]);
  let byteCount = 0;
  const excessIndex = shared.findIndex((part) => {
    byteCount += part.length + 1;
    return byteCount > MAX_HEADER_TOKEN_BYTES;
  });
  if (excessIndex >= 0) return shared.slice(0, Math.max(2, excessIndex));
  return byteCount + countFixedBytes(parts, groups) > MAX_UNMERGED_BYTES ? shared : [];
}

/** Returns the size of what every request sends: the unknown puts and all placeholders. */
function countFixedBytes(parts: Parts, groups: Map<string, string[]>): number {
  return countBytes([...parts.filter(isUnknownPut), ...[...groups.keys()].map((id) => `.${id}`)]);
}

export function countBytes(parts: Parts): number {
  return parts.reduce((sum, part) => sum + part.length + 1, 0);
}

export function findLatestTime(parts: Parts): bigint {
  // biome-ignore lint/complexity/useMathMinMax: Math.max rejects a bigint.
  return parts.map(decodeTime).reduce((latest, time) => (time > latest ? time : latest), 0n);
}

/** The most recently changed shard comes first. */
function groupByShard(parts: Parts): Map<string, string[]> {
  const groups = new Map<string, string[]>();
  for (const part of parts.filter((each) => !isUnknownPut(each)).reverse()) {
    const shardId = /\.(s[01]*)$/.exec(part)?.[1] ?? "s";
    groups.set(shardId, [...(groups.get(shardId) ?? []), part]);
  }
  return groups;
}

function isPlaceholder(part: string): boolean {
  return /^\.s[01]*$/.test(part);
}

function isUnknownPut(part: string): boolean {
  return part.startsWith("AA~");
}

/** The Rust client names the sequences of its concurrent writes in such parts. */
function isRange(part: string): boolean {
  return part.startsWith("AA!");
}

/** Returns the LEB128 integer at the start of the part's base64url payload. */
function decodeTime(part: string): bigint {
  // An unknown put has no payload, and a replica refuses any other part without one.
  if (!/^[\w-]{16}/.test(part)) return 0n;
  const bytes = atob(part.slice(0, 16).replaceAll("-", "+").replaceAll("_", "/"));
  let timeNs = 0n;
  for (let index = 0; index < bytes.length; index++) {
    const byte = bytes.charCodeAt(index);
    timeNs |= BigInt(byte & 0x7f) << BigInt(7 * index);
    if (byte < 0x80) break;
  }
  return timeNs;
}

function computeCrc32(text: string): number {
  let crc = -1;
  for (const byte of new TextEncoder().encode(text)) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return ~crc >>> 0;
}
