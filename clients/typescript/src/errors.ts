export class RecallstoreError extends Error {
  override name = "RecallstoreError";
  /** An error code of the HTTP API, or `unavailable`. */
  readonly code: string;
  /** The `X-Request-Id` of all attempts of the call, which names them in the replicas' logs. */
  readonly requestId: string;

  constructor(message: string, code: string, requestId: string, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
    this.requestId = requestId;
  }
}

/** The call wrote nothing. */
export class RefusedError extends RecallstoreError {
  override name = "RefusedError";
}

/** The memory to update is absent, or its ETag differs from `ifMatch`. */
export class PreconditionFailedError extends RefusedError {
  override name = "PreconditionFailedError";
}

/** All copies of an earlier write of the session are lost. Later calls continue without it. */
export class SessionWriteLostError extends RefusedError {
  override name = "SessionWriteLostError";
}

/** No replica served the call within the timeout. A later call may succeed. */
export class UnavailableError extends RefusedError {
  override name = "UnavailableError";
}

/** The write ends up on all replicas or on none. Repeat it with `idempotencyKey`. */
export class UnknownOutcomeError extends RecallstoreError {
  override name = "UnknownOutcomeError";
  readonly idempotencyKey: string;

  constructor(
    message: string,
    code: string,
    requestId: string,
    idempotencyKey: string,
    options?: ErrorOptions,
  ) {
    super(message, code, requestId, options);
    this.idempotencyKey = idempotencyKey;
  }
}
