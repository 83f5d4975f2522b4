"""HTTP requests to replicas, with connection failures reported as statuses."""

import time
from dataclasses import dataclass

import aiohttp
import orjson

from tools.blackbox.recording import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Json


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
        timeout_s: float = 3.0,
    ) -> tuple[int, Json]:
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
            return STATUS_NOT_SENT, {}
        except (aiohttp.ClientError, TimeoutError):
            return STATUS_NO_RESPONSE, {}
        if cluster_time := response.headers.get("Recall-Time"):
            self._clock_offset_ns = int(cluster_time) - time.monotonic_ns()
        try:
            return response.status, orjson.loads(content)
        except orjson.JSONDecodeError:
            return response.status, {"invalid_json": content.decode(errors="replace")}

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
