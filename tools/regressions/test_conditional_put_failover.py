"""A put fails over from a silent replica to one that lacks the route `POST .../put`."""

import pytest

import recallstore
from clients.python.tests.interception import build_refusal, intercept_attempts, is_write
from recallstore._steps import NoResponse
from tools.regressions.support import ASSISTANT

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.mark.parametrize("if_match", [None, "*"])
async def test_put_fails_over_to_release_0_3_0(module_cluster, if_match):
    endpoints = module_cluster.transport.endpoints
    urls = list(endpoints.urls.values())
    keys = set()

    def simulate_mixed_cluster(send_attempt, attempt):
        if not is_write(attempt):
            return send_attempt(attempt)
        is_first = not keys
        keys.add(dict(attempt.headers)[b"Idempotency-Key"])
        if is_first:
            return NoResponse(cause="injected", was_sent=True, is_timeout=False)
        if attempt.target.endswith(b"/put"):
            return build_refusal("not_found", 404)
        return send_attempt(attempt)

    with recallstore.Client(urls, endpoints.api_key, timeout=60) as client:
        client.put_memory(ASSISTANT, "drink", "tea")
        with intercept_attempts(client, simulate_mixed_cluster):
            client.put_memory(ASSISTANT, "drink", "coffee", if_match=if_match)
        assert client.get_memory(ASSISTANT, "drink").text == "coffee"
    assert len(keys) == 1
