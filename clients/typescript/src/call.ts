/** The attempts of one call: its token, its key, failover and backoff. */

import type { TimeSample } from "./clock.js";
import { buildTarget } from "./encoding.js";
import {
  PreconditionFailedError,
  RefusedError,
  SessionWriteLostError,
  UnavailableError,
  UnknownOutcomeError,
} from "./errors.js";
import { drawKeyTime, type WriteAttempts } from "./idempotency.js";
import { startTimer } from "./timer.js";
import {
  countBytes,
  MAX_HEADER_TOKEN_BYTES,
  type Parts,
  replaceParts,
  type SessionToken,
  type ShardSelection,
  selectParts,
  selectPartsToMerge,
} from "./token.js";
import {
  type AttemptResult,
  type Envelope,
  type ErrorDetail,
  type Transport,
  UNAVAILABLE,
} from "./transport.js";

const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
/** It exceeds the 4 s for which a replica lets a write with an ETag wait for its members. */
const MIN_ETAG_ATTEMPT_TIMEOUT_MS = 5000;
const TIME_REQUEST: Request = { target: "/v1/status", assistant: "" };

export interface Request {
  target: string;
  /** The assistant or prefix that the request concerns. It is empty if there is no single one. */
  assistant: string;
  body?: string;
  headers?: Record<string, string>;
  /** Whether the route takes the token in its body too. */
  acceptsBodyToken?: boolean;
  /** Whether an absent memory is an answer instead of an error. */
  isLookup?: boolean;
  write?: WriteAttempts;
  putIds?: readonly string[];
  /** The `ifMatch` of each operation. */
  preconditions?: readonly (string | undefined)[];
  /** Set for a write whose receipt would not show that its time precedes an earlier write. */
  requiresNewTime?: boolean;
}

export class Call {
  readonly #transport: Transport;
  readonly #token: SessionToken;
  readonly #signal: AbortSignal | undefined;
  readonly requestId = crypto.randomUUID();
  #deadlineMs = 0;

  constructor(transport: Transport, token: SessionToken, signal: AbortSignal | undefined) {
    if (signal && typeof signal.addEventListener !== "function") {
      throw new TypeError("signal must be an AbortSignal, such as controller.signal");
    }
    this.#transport = transport;
    this.#token = token;
    this.#signal = signal;
  }

  sendRequest(request: Request): Promise<Envelope> {
    return this.#runWithPermit(async () => {
      const parts = await this.#mergeParts(request.assistant);
      let sample: TimeSample | undefined;
      if (request.write?.canChangeTime()) {
        const bound = request.requiresNewTime ? undefined : this.#transport.clock.getUpperBound();
        sample = bound ?? (await this.#fetchTime());
      }
      return (await this.#runAttempts(request, parts, sample)).body;
    });
  }

  fetchKeyTime(): Promise<bigint> {
    return this.#runWithPermit(async () =>
      drawKeyTime(await this.#fetchTime(), this.#token, this.#token.parts),
    );
  }

  async #runWithPermit<T>(action: () => Promise<T>): Promise<T> {
    const { semaphore, timeoutMs } = this.#transport;
    if (!(await semaphore.acquirePermit(timeoutMs, this.#signal))) {
      this.#signal?.throwIfAborted();
      const message = `maxConcurrency calls were in flight for ${timeoutMs} ms`;
      throw new UnavailableError(message, UNAVAILABLE, this.requestId);
    }
    try {
      this.#deadlineMs = performance.now() + timeoutMs;
      return await action();
    } finally {
      semaphore.releasePermit();
    }
  }

  async #fetchTime(): Promise<TimeSample> {
    const { timeNs } = await this.#runAttempts(TIME_REQUEST, []);
    return { timeNs: timeNs as bigint, monotonicMs: performance.now() };
  }

  /** Returns the session's parts, after a replica has merged those that exceed a header. */
  async #mergeParts(assistant: string): Promise<Parts> {
    let parts = this.#token.parts;
    for (let batch = selectPartsToMerge(parts); batch.length; batch = selectPartsToMerge(parts)) {
      // Every API key may make this request.
      const target = buildTarget("/v1/assistants", {}, { prefix: assistant, limit: 1 });
      const { body } = await this.#runAttempts({ target, assistant }, batch);
      const previousCount = parts.length;
      parts = replaceParts(parts, batch, body.token as string);
      // A replica returns the invalid parts of other shards unmerged.
      if (parts.length >= previousCount) break;
    }
    return parts;
  }

  /** Every attempt sends a selection of the same `parts`, since a key must follow its token. */
  async #runAttempts(request: Request, parts: Parts, sample?: TimeSample): Promise<AttemptResult> {
    const { write } = request;
    const selection: ShardSelection = { requiredIds: [], preferredIds: [] };
    let urls = this.#transport.rankUrls();
    let attemptTimeoutMs = this.#transport.attemptTimeoutMs;
    if (request.preconditions?.some((each) => (each ?? "*") !== "*")) {
      attemptTimeoutMs = Math.max(attemptTimeoutMs, MIN_ETAG_ATTEMPT_TIMEOUT_MS);
    }
    let backoffMs = INITIAL_BACKOFF_MS;
    let requiredTime: string | undefined;
    let reportedError: ErrorDetail | undefined;
    // A retry with almost no time left would turn a refusal into an unknown outcome.
    const lastRetryAtMs = this.#deadlineMs - this.#transport.timeoutMs / 10;

    while (!this.#signal?.aborted && performance.now() < lastRetryAtMs) {
      const [url] = urls;
      if (url === undefined) {
        const delayMs = backoffMs * (0.5 + Math.random() / 2);
        if (performance.now() + delayMs >= lastRetryAtMs) break;
        await new Promise<void>((resolve) => startTimer(delayMs, this.#signal, resolve));
        backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        urls = this.#transport.rankUrls();
        continue;
      }
      const { sentParts, headers, body } = encodeRequest(request, parts, selection);
      headers["X-Request-Id"] = this.requestId;
      if (sample && write?.canChangeTime()) {
        if (requiredTime) this.#token.lastKeyTimeNs = BigInt(requiredTime);
        else headers["Recall-First-Attempt"] = "true";
        write.setTime(BigInt(requiredTime ?? drawKeyTime(sample, this.#token, parts)));
      }
      const result = await this.#transport.sendAttempt(url, {
        target: request.target,
        headers: { ...headers, ...write?.buildHeaders() },
        body,
        timeoutMs: Math.min(attemptTimeoutMs, this.#deadlineMs - performance.now()),
        signal: this.#signal,
      });
      if (request === TIME_REQUEST) {
        // A refusal has the time too, so a key that may not read the status can write.
        if (result.timeNs !== undefined) return result;
        // A starting replica reports its status before it knows the time.
        const message = `the response from ${url} has no Recall-Time header`;
        result.body.error ??= { code: UNAVAILABLE, message, outcome: "refused", retryable: true };
      }

      const { error, token } = result.body;
      if (write && error && error.outcome !== "refused") write.isInDoubt = true;
      // A write in doubt keeps its token, so that the next call reports a lost write.
      if (token !== undefined && !(error && write?.isInDoubt)) {
        this.#token.mergeResponse(sentParts, token);
      }
      if (!error || (request.isLookup && error.code === "not_found" && token)) return result;

      // A replica's explanation is more useful than another's connection error.
      if (!reportedError || error.code !== UNAVAILABLE) reportedError = error;
      if (result.isTimeout) attemptTimeoutMs *= 2;
      requiredTime = write?.canChangeTime() ? error.timestamp : undefined;
      const missingIds = error.shardIds?.filter((id) => sentParts.includes(`.${id}`)) ?? [];
      // A list also names shards that its page can do without, whose parts may exceed a header.
      // So only the first one is required at first, and their number quadruples with each refusal.
      selection.requiredIds.push(...missingIds.slice(0, 3 * selection.requiredIds.length || 1));
      selection.preferredIds.unshift(...missingIds);
      if (requiredTime || missingIds.length > 0) continue;
      // A replica that holds the attempt in doubt accepts its time.
      if (!error.retryable && !(error.timestamp && write?.isInDoubt)) {
        throw this.#recordFailure(request, error, false);
      }
      // A rate limit is meant for this key, so the round ends instead of moving its load.
      urls = error.code === "rate_limited" ? [] : urls.slice(1);
    }
    throw this.#recordFailure(request, reportedError, true);
  }

  /** Records the puts of a write in doubt in the token, and returns the exception to throw. */
  #recordFailure(request: Request, error: ErrorDetail | undefined, isTimeout: boolean): unknown {
    const { code = UNAVAILABLE, message = "no attempt was sent" } = error ?? {};
    const { write } = request;
    const signal = this.#signal?.aborted ? this.#signal : undefined;
    if (write?.isInDoubt) {
      this.#token.recordUnknownPuts(
        request.assistant,
        request.putIds ?? [],
        write.timeNs,
        write.key,
      );
      const summary = `the outcome of the write is unknown: ${signal ? "it was aborted" : message}`;
      const options = signal && { cause: signal.reason };
      return new UnknownOutcomeError(summary, code, this.requestId, write.key, options);
    }
    if (isTimeout) {
      if (signal) return signal.reason;
      const summary = `no replica served the request within ${this.#transport.timeoutMs} ms`;
      return new UnavailableError(`${summary}: ${message}`, code, this.requestId);
    }
    const errorClasses: Record<string, typeof RefusedError> = {
      precondition_failed: PreconditionFailedError,
      session_write_lost: SessionWriteLostError,
    };
    return new (errorClasses[code] ?? RefusedError)(message, code, this.requestId);
  }
}

function encodeRequest(request: Request, parts: Parts, selection: ShardSelection) {
  const headers = { ...request.headers };
  let { body } = request;
  if (body) headers["Content-Type"] = "application/json";
  if (body && request.acceptsBodyToken && countBytes(parts) > MAX_HEADER_TOKEN_BYTES) {
    body = `${body.slice(0, -1)},"token":${JSON.stringify(parts.join(","))}}`;
    return { sentParts: parts, headers, body };
  }
  const sentParts = selectParts(parts, selection);
  if (sentParts.length > 0) headers["Recall-Token"] = sentParts.join(",");
  return { sentParts, headers, body };
}
