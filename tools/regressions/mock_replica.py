"""An HTTP server that gives commands scripted answers."""

import contextlib
from collections.abc import AsyncIterator, Callable

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tools.harness.recording import Json


@contextlib.asynccontextmanager
async def serve_mock_replica(build_response: Callable[[str], Json]) -> AsyncIterator[str]:
    """Yields the URL. `build_response` maps a path to a body, whose status is 503 for an error."""

    async def handle_request(request: web.BaseRequest) -> web.Response:
        await request.read()
        body = build_response(request.path)
        headers = {"Recall-Time": "1"}
        return web.json_response(body, status=503 if "error" in body else 200, headers=headers)

    async with RawTestServer(handle_request) as server:
        yield f"http://{server.host}:{server.port}"
