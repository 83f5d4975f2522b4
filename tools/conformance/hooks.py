"""Schemathesis hooks for the constraints that OpenAPI cannot express."""

import functools
import itertools
import json
import os
import re
import time
from pathlib import Path
from urllib.parse import unquote, urljoin, urlsplit

import requests
import schemathesis
from schemathesis.openapi.checks import RejectedPositiveData, UseAfterFree

# A request that matches the schema may be refused with these messages, and with no other.
INEXPRESSIBLE_REFUSALS = {
    r"cursor .*is not (a|the) next_cursor": "A cursor has a checksum.",
    r"If-Match failed": "It depends on the stored version.",
    r"a PATCH of more than metadata_patch and expires_at needs": (
        "The body decides whether a header is required."
    ),
    r"searchable memories have|has a client embedding": "It depends on the stored embeddings.",
    r"embedding is all zero|must be a finite f32": "It depends on the bits of the f32 values.",
    r"filter has no condition": "It depends on all levels of a recursive schema.",
    r"(0000-|0001-01-01|9999-12-3).*expected an RFC 3339": "A date-time format has no range.",
    r"_at\W+ is .*, but must be an RFC 3339": "All fields of a filter share one condition schema.",
    r"must end after its start": "It compares range_start with range_end.",
    r"length in bytes is [1-9]": "maxLength counts characters, not bytes.",
}
IDEMPOTENCY_KEYS = itertools.count(time.time_ns())
MAX_IDEMPOTENCY_KEY_BYTES = 256
# The body field that repeats the preceding path segment, by the last segment.
TARGET_FIELDS = {"erase": "assistant", "revoke": "id"}


def send_request(method, url, **options):
    headers = {"Authorization": f"Bearer {os.environ['RECALLSTORE_API_KEY']}"}
    return requests.request(method, url, headers=headers, timeout=120, **options)


@functools.cache
def fetch_token(url):
    return send_request("GET", url).json()["token"]


def substitute_target(request):
    """Makes the body of an erase or a revocation name the same target as its path."""
    *_, target, action = urlsplit(request.url).path.split("/")
    if action in TARGET_FIELDS and request.method == "POST":
        request.prepare_body(json.dumps({TARGET_FIELDS[action]: unquote(target)}), None)


def substitute_body_token(request):
    """Replaces the `token` field of a valid body, if it has one."""
    body = json.loads(request.body or "null")
    if isinstance(body, dict) and body.get("token") is not None:
        token = fetch_token(urljoin(request.url, "/v1/assistants"))
        request.prepare_body(json.dumps(body | {"token": token}), None)


def substitute_values(request, *, is_stateful, is_valid):
    """Replaces generated values that only a replica can supply, so that requests get past them."""
    if is_valid:
        substitute_target(request)
        substitute_body_token(request)
    headers = request.headers
    if "Recall-Token" in headers:
        headers["Recall-Token"] = fetch_token(urljoin(request.url, "/v1/assistants"))
    # The 409 for a repeated key would pass as the refusal of invalid data.
    if 1 <= len(headers.get("Idempotency-Key", "")) < MAX_IDEMPOTENCY_KEY_BYTES:
        headers["Idempotency-Key"] = str(next(IDEMPOTENCY_KEYS))
    if is_valid and "Recall-Key-Time" in headers:
        status = send_request("GET", urljoin(request.url, "/v1/status"))
        headers["Recall-Key-Time"] = status.headers["Recall-Time"]
        headers["Idempotency-Key"] = str(next(IDEMPOTENCY_KEYS))
        # The time of a first attempt expires after 500 ms.
        headers.pop("Recall-First-Attempt", None)
    # A hidden write would undo the deletes whose effect the stateful phase checks.
    if headers.get("If-Match", "*") != "*" and not is_stateful:
        method = "POST" if urlsplit(request.url).path.endswith("/put") else "PUT"
        response = send_request(method, request.url, json={"text": "", "embedding": None})
        headers["If-Match"] = response.headers.get("ETag", '"0"')
    return request


@schemathesis.hook
def before_call(context, case, kwargs):
    is_stateful = case.meta.phase.name.value == "stateful"
    is_valid = case.meta.generation.mode.is_positive
    # Editing the case would make Schemathesis restore the Authorization header that it removed.
    kwargs["auth"] = functools.partial(
        substitute_values, is_stateful=is_stateful, is_valid=is_valid
    )


@schemathesis.hook
def after_call(context, case, response):
    if response.status_code == 200:
        with Path("successes.txt").open("a") as file:
            print(case.operation.label, file=file)


@schemathesis.hook
def filter_failure(context, failure, case, response):
    # The trace of a deleted memory shows its delete.
    if isinstance(failure, UseAfterFree) and case.operation.path.endswith("/trace"):
        return json.loads(response.text)["current"]["op"] != "delete"
    if not isinstance(failure, RejectedPositiveData):
        return True
    return not any(re.search(pattern, response.text) for pattern in INEXPRESSIBLE_REFUSALS)
