"""HTTP requests to replicas, with connection failures reported as statuses."""

import time
from dataclasses import dataclass

import aiohttp
import orjson

from tools.harness.recording import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Json

REQUEST_TIMEOUT_S = 3.0


@dataclass(frozen=True)
class Endpoints:
    urls: dict[str, str]
    api_key: str
    dimension: int


class Transport:
    def __init__(self, endpoints: Endpoints) -> None:
        self.endpoints = endpoints
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            headers={
                "Authorization": f"Bearer {endpoints.api_key}",
                "Content-Type": "application/json",
            },
            middlewares=(prevent_resend,),
        )
        self._clock_offset_ns = time.time_ns() - time.monotonic_ns()

    def get_cluster_time_ns(self) -> int:
        return time.monotonic_ns() + self._clock_offset_ns

    async def send_request(
        self,
        replica: str,
        method: str,
        path: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> tuple[int, Json]:
        result = await self.exchange_request(replica, method, path, body, headers, timeout_s)
        return result["status"], result["response"]

    async def exchange_request(
        self,
        replica: str,
        method: str,
        path: str,
        body: Json | None,
        headers: dict[str, str] | None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> Json:
        """Returns an event's `status` and `response`, and its `server_time` if there is one."""
        try:
            async with self._http.request(
                method,
                self.endpoints.urls[replica] + path,
                data=None if body is None else orjson.dumps(body),
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=timeout_s),
            ) as response:
                content = await response.read()
        except aiohttp.ClientConnectorError:
            return {"status": STATUS_NOT_SENT, "response": {}}
        except (aiohttp.ClientError, TimeoutError):
            return {"status": STATUS_NO_RESPONSE, "response": {}}
        result: Json = {"status": response.status}
        if server_time := response.headers.get("Recall-Time"):
            result["server_time"] = int(server_time)
            self._clock_offset_ns = int(server_time) - time.monotonic_ns()
        try:
            return result | {"response": orjson.loads(content)}
        except orjson.JSONDecodeError:
            return result | {"response": {"invalid_json": content.decode(errors="replace")}}

    async def aclose(self) -> None:
        await self._http.close()


async def prevent_resend(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp resends a PUT or DELETE after these errors, which would be an unrecorded attempt."""
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError from error
