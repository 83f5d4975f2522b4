import { extrapolateTime, type TimeSample } from "./clock.js";
import { findLatestTime, type Parts, type SessionToken } from "./token.js";

const TIME_STEP_NS = 1000n;
const MAX_CLOCK_ERROR_NS = 500_000_000n;

export function generateKey(timeNs: bigint): string {
  return `recallstore-v2.${timeNs}.${crypto.randomUUID().replaceAll("-", "")}`;
}

/** Returns the replicas' time, raised above `parts` and above the session's previous key. */
export function drawKeyTime(sample: TimeSample, token: SessionToken, parts: Parts): bigint {
  const nowNs = extrapolateTime(sample);
  const afterTokenNs = findLatestTime(parts) + TIME_STEP_NS;
  const afterKeyNs = token.lastKeyTimeNs + TIME_STEP_NS;
  const timeNs = nowNs > afterTokenNs ? nowNs : afterTokenNs;
  // Unlike a token, a key sets no clock forward, so a replica refuses one that is far ahead.
  const isRaised = afterKeyNs > timeNs && afterKeyNs < timeNs + MAX_CLOCK_ERROR_NS;
  token.lastKeyTimeNs = isRaised ? afterKeyNs : timeNs;
  return token.lastKeyTimeNs;
}

/** The key and time of one write. Neither changes once an attempt is in doubt. */
export class WriteAttempts {
  key: string;
  timeNs: bigint;
  /** Whether an attempt was sent and not refused. */
  isInDoubt = false;
  readonly #kind: "generated" | "timestamped" | "opaque";

  constructor(key: string | undefined) {
    const match = /^"?recallstore-v2\.(\d*)/.exec(key ?? "");
    this.#kind = match ? "timestamped" : key === undefined ? "generated" : "opaque";
    this.key = key ?? "";
    this.timeNs = BigInt(match?.[1] ?? 0);
  }

  canChangeTime(): boolean {
    return this.#kind !== "timestamped" && !this.isInDoubt;
  }

  setTime(timeNs: bigint): void {
    this.timeNs = timeNs;
    if (this.#kind === "generated") this.key = generateKey(timeNs);
  }

  buildHeaders(): Record<string, string> {
    const headers = { "Idempotency-Key": this.key };
    return this.#kind === "opaque" ? { ...headers, "Recall-Key-Time": `${this.timeNs}` } : headers;
  }
}
