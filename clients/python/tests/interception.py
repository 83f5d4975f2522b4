"""Lets a test decide the result of each attempt of a blocking client."""

import contextlib
import functools
import json

import msgspec
import pytest

from recallstore._steps import Response


@contextlib.contextmanager
def intercept_attempts(client, handle_attempt):
    """`handle_attempt` gets the function that really sends an attempt, and the attempt."""
    transport = client._transport
    with pytest.MonkeyPatch.context() as patch:
        handler = functools.partial(handle_attempt, transport.send_attempt)
        patch.setattr(transport, "send_attempt", handler)
        yield


def is_write(attempt):
    return b"Idempotency-Key" in dict(attempt.headers)


def redirect_attempt(attempt, client):
    """Returns `attempt` with the address of the first replica of `client`."""
    return msgspec.structs.replace(
        attempt, address=client._session.dispatcher.regions[0][0].address
    )


def build_refusal(code, status):
    error = {"code": code, "message": "injected", "outcome": "refused", "retryable": status == 503}
    return Response(status, [], json.dumps({"error": error}).encode())
