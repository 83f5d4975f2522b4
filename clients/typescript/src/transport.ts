/** Sends single attempts, and tracks which URLs answer. All sessions of a client share it. */

import { ServerClock } from "./clock.js";
import { checkHeader, decodeBody, rejectUnknownOptions } from "./encoding.js";
import { Semaphore } from "./semaphore.js";
import { startTimer } from "./timer.js";
import type { ClientOptions, Fetch } from "./types.js";

export const UNAVAILABLE = "unavailable";
const PROBE_INTERVAL_MS = 5000;
const MAX_TIMER_MS = 2 ** 31 - 1;
/** Node reports these causes only before it has sent a request. */
const CONNECT_ERROR_CODES = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
/** After these refusals, the replica still serves other requests. */
const REQUEST_SPECIFIC_CODES = ["behind_token", "repairing", "rate_limited", "overloaded"];
const SIZE_ERROR_CODES: Record<number, string> = {
  413: "body_too_large",
  414: "invalid_request",
  431: "invalid_request",
};
/** nginx sends this text with status 400 instead of 431. */
const NGINX_HEADER_ERROR = "Request Header Or Cookie Too Large";

export interface ErrorDetail {
  code: string;
  message: string;
  outcome: "refused" | "unknown";
  retryable: boolean;
  /** With `invalid_timestamp`, a time that the replica accepts. */
  timestamp?: string;
  /** With `token_part_required`, the shards whose parts the request must send. */
  shardIds?: string[];
}

/** A decoded response, with the fields that all routes share. */
export interface Envelope {
  token?: string;
  error?: ErrorDetail;
}

export interface AttemptResult {
  body: Envelope;
  timeNs?: bigint | undefined;
  isTimeout?: boolean;
  isForwarded?: boolean;
}

export interface Attempt {
  target: string;
  headers: Record<string, string>;
  /** A request with a body is a POST, which no proxy repeats. */
  body: string | undefined;
  timeoutMs: number;
  signal: AbortSignal | undefined;
}

export class Transport {
  readonly timeoutMs: number;
  readonly attemptTimeoutMs: number;
  readonly semaphore: Semaphore;
  readonly clock = new ServerClock();
  readonly #urls: string[];
  readonly #authorization: string;
  readonly #fetch: Fetch | undefined;
  /** The URLs that have failed, each with the time of its next probe. */
  readonly #failedUrls = new Map<string, number>();

  constructor({
    timeoutMs = 10_000,
    attemptTimeoutMs = timeoutMs / 4,
    maxConcurrency = 32,
    urls = readEnvironment("RECALLSTORE_URL") ?? [],
    apiKey = readEnvironment("RECALLSTORE_API_KEY"),
    fetch,
    ...unknownOptions
  }: Omit<ClientOptions, "token" | "durability" | "embed">) {
    rejectUnknownOptions(unknownOptions);
    for (const [name, value] of Object.entries({ timeoutMs, attemptTimeoutMs, maxConcurrency })) {
      if (typeof value !== "number" || !(value > 0 && value <= MAX_TIMER_MS)) {
        throw new TypeError(`${name} is ${value}, but must be a positive number below 2^31`);
      }
    }
    const list = typeof urls === "string" ? urls.split(/[\s,]+/).filter(Boolean) : urls;
    if (!Array.isArray(list)) throw new TypeError("urls must be a string or an array of strings");
    if (list.length === 0) throw new TypeError("pass urls, or set RECALLSTORE_URL");
    if (!apiKey) throw new TypeError("pass apiKey, or set RECALLSTORE_API_KEY");
    this.#urls = [...new Set(list.map(parseBaseUrl))];
    this.#authorization = `Bearer ${checkHeader("apiKey", apiKey.trim())}`;
    this.#fetch = fetch;
    this.timeoutMs = timeoutMs;
    this.attemptTimeoutMs = attemptTimeoutMs;
    this.semaphore = new Semaphore(maxConcurrency);
  }

  /** Returns the URLs in failover order, and starts the probes of failed ones that are due. */
  rankUrls(): string[] {
    for (const [url, probeAtMs] of this.#failedUrls) {
      if (performance.now() >= probeAtMs) void this.#probeUrl(url);
    }
    return [...this.#urls.filter((url) => !this.#failedUrls.has(url)), ...this.#failedUrls.keys()];
  }

  /** Never rejects: a failure of any kind is the `error` of the result's body. */
  async sendAttempt(url: string, attempt: Attempt): Promise<AttemptResult> {
    const sentAtMs = performance.now();
    const result = await this.#exchangeRequest(url, attempt);
    if (result.timeNs !== undefined) {
      this.clock.recordSample(result.timeNs, sentAtMs, "Idempotency-Key" in attempt.headers);
    }
    if (attempt.signal?.aborted) return result;
    const { error } = result.body;
    // A URL that fails again moves to the end of the order.
    this.#failedUrls.delete(url);
    if (error?.retryable && !result.isForwarded && !REQUEST_SPECIFIC_CODES.includes(error.code)) {
      this.#failedUrls.set(url, performance.now() + PROBE_INTERVAL_MS);
    }
    return result;
  }

  async #probeUrl(url: string): Promise<void> {
    this.#failedUrls.set(url, performance.now() + PROBE_INTERVAL_MS);
    const controller = new AbortController();
    const cancelTimer = startTimer(this.attemptTimeoutMs, undefined, () => controller.abort());
    try {
      const { signal } = controller;
      const response = await (this.#fetch ?? fetch)(`${url}/readyz`, {
        signal,
        redirect: "manual",
      });
      await response.text();
      if (response.ok) this.#failedUrls.delete(url);
    } catch {
      // The URL stays at the end of the order until a later probe succeeds.
    } finally {
      cancelTimer();
    }
  }

  async #exchangeRequest(url: string, attempt: Attempt): Promise<AttemptResult> {
    const controller = new AbortController();
    const cancelTimer = startTimer(attempt.timeoutMs, attempt.signal, () => controller.abort());
    try {
      // Cloudflare Workers reject the option `cache`, `redirect: "error"`, and a bound `fetch`.
      const response = await (this.#fetch ?? fetch)(url + attempt.target, {
        method: attempt.body === undefined ? "GET" : "POST",
        headers: { ...attempt.headers, Authorization: this.#authorization },
        body: attempt.body ?? null,
        redirect: "manual",
        signal: controller.signal,
      });
      const time = response.headers.get("Recall-Time") ?? "";
      return {
        body: parseResponse(url, response.status, await response.text()),
        timeNs: /^\d+$/.test(time) ? BigInt(time) : undefined,
        isForwarded: response.headers.has("Recall-Forwarded"),
      };
    } catch (exception) {
      const isTimeout = controller.signal.aborted;
      const cause = (exception as { cause?: { code?: string; message?: string } })?.cause;
      const reason = isTimeout ? "timeout" : cause?.message || cause?.code || exception;
      const outcome = CONNECT_ERROR_CODES.includes(cause?.code ?? "") ? "refused" : "unknown";
      const message = `no response from ${url}: ${reason}`;
      return {
        body: { error: { code: UNAVAILABLE, message, outcome, retryable: true } },
        isTimeout,
      };
    } finally {
      cancelTimer();
    }
  }
}

function parseResponse(url: string, status: number, text: string): Envelope {
  try {
    const body = decodeBody(text) as Envelope;
    // Only the status has no token, and it names its replica's origin.
    if (status === 200 ? body.token || "origin" in body : body.error?.outcome) return body;
  } catch {
    // The response is not from a replica, which the rest of this function handles.
  }
  if (status === 400 && text.includes(NGINX_HEADER_ERROR)) {
    const message = `the request's headers exceed the limit of ${url}`;
    return { error: { code: "invalid_request", message, outcome: "refused", retryable: false } };
  }
  const message = `unexpected response with HTTP status ${status} from ${url}`;
  const code = SIZE_ERROR_CODES[status];
  if (code) return { error: { code, message, outcome: "refused", retryable: false } };
  // Any other error page of a proxy does not prove that the replica refused the request.
  return { error: { code: UNAVAILABLE, message, outcome: "unknown", retryable: true } };
}

function readEnvironment(name: string): string | undefined {
  return (globalThis as { process?: { env?: Record<string, string> } }).process?.env?.[name];
}

function parseBaseUrl(text: string): string {
  // The messages omit `text`, which may contain a password.
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !/^https?:$/.test(url.protocol) || url.href !== url.origin + url.pathname) {
    throw new TypeError("each of urls must have the form http[s]://HOST[:PORT][/PATH]");
  }
  if (url.protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname)) {
    throw new TypeError(`URL ${url.href} would send the API key unencrypted; use https`);
  }
  return url.href.replace(/\/+$/, "");
}
