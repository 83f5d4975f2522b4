"""A put fails over from a silent replica to one that lacks the route `POST .../put`."""

import pytest

import recallstore
from clients.python.tests.interception import build_refusal, intercept_attempts, is_write
from recallstore._steps import NoResponse
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ASSISTANT

pytestmark = pytest.mark.asyncio(loop_scope="module")

NO_FALLBACK = mark_known_issue(
    "a 404 beside an attempt in doubt ends the call", is_deterministic=False
)


@pytest.mark.parametrize("if_match", [None, pytest.param("*", marks=NO_FALLBACK)])
async def test_put_fails_over_to_release_0_3_0(module_cluster, if_match):
    endpoints = module_cluster.transport.endpoints
    urls = list(endpoints.urls.values())

    def simulate_mixed_cluster(send_attempt, attempt):
        if is_write(attempt) and attempt.address.url == urls[0]:
            return NoResponse(cause="injected", was_sent=True, is_timeout=False)
        if attempt.target.endswith(b"/put"):
            return build_refusal("not_found", 404)
        return send_attempt(attempt)

    with recallstore.Client(urls, endpoints.api_key, timeout=60) as client:
        client.put_memory(ASSISTANT, "drink", "tea")
        errors = []
        with intercept_attempts(client, simulate_mixed_cluster):
            try:
                client.put_memory(ASSISTANT, "drink", "coffee", if_match=if_match)
            except recallstore.UnknownOutcomeError as error:
                errors.append(error)
    with check_promise():
        assert not errors
