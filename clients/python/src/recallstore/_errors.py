"""How a call fails. After a `RefusedError`, it has written nothing."""


class RecallstoreError(Exception):
    request_id: str | None = None
    """Names the failed request in the replicas' logs. It is `None` if the call made none."""

    def __str__(self) -> str:
        # Subclasses keep all of their parameters in `args`, which makes them picklable.
        return str(self.args[0])


class RefusedError(RecallstoreError):
    """The call wrote nothing. `code` is an error code of the HTTP API, or `unavailable`."""

    def __init__(self, message: str, code: str) -> None:
        super().__init__(message, code)
        self.code = code


class PreconditionFailedError(RefusedError):
    """The memory to update is absent, or its ETag differs from `if_match`."""


class SessionWriteLostError(RefusedError):
    """All copies of an earlier write of the session are lost. Later calls continue without it."""


class UnavailableError(RefusedError):
    """No replica served the call within the timeout. A later call may succeed."""


class PartialWriteError(RecallstoreError):
    """An adapter's call failed after some of its writes had succeeded. `__cause__` says why."""


class UnknownOutcomeError(RecallstoreError):
    """The write ends up on all replicas or on none. Repeat it with `idempotency_key`."""

    def __init__(self, message: str, idempotency_key: str) -> None:
        super().__init__(message, idempotency_key)
        self.idempotency_key = idempotency_key
