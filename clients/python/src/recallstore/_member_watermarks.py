"""Finds out which entries the members of each shard hold."""

import contextvars
from concurrent.futures import ThreadPoolExecutor

import msgspec

from recallstore._client import Client
from recallstore._dispatch import Dispatcher
from recallstore._request import Request, ShardWatermarks
from recallstore._responses import ClusterResponse, ShardsResponse
from recallstore._steps import Steps, Wait
from recallstore._token import ROOT_SHARD_ID

# A replica caches its answer to `GET /v1/cluster` for this long.
CLUSTER_CACHE_LIFETIME_S = 0.25
MAX_CONCURRENT_SHARD_COUNT = 16

Report = tuple[str, ClusterResponse]
"""The id of the shard that answered, and its answer."""


def fetch_member_watermarks(client: Client, prefix: str) -> tuple[ShardWatermarks, list[str]]:
    """Returns all that the members held at this call, and those that did not report theirs."""
    dispatcher, run_steps = client._session.dispatcher, client._transport.run_steps
    first_report = run_steps(fetch_report(dispatcher, ""))
    if first_report[0] == ROOT_SHARD_ID:
        reports = [run_steps(fetch_uncached_report(dispatcher, ""))]
        # Otherwise the shard was split between the two requests.
        if reports[0][0] == ROOT_SHARD_ID:
            return merge_reports(reports)

    def fetch_shard_report(shard_id: str) -> Report:
        run_steps(fetch_report(dispatcher, f"?shard={shard_id}"))
        return shard_id, run_steps(fetch_uncached_report(dispatcher, f"?shard={shard_id}"))[1]

    request = Request(b"GET", "/v1/shards", tokenless_type=ShardsResponse)
    _, body = run_steps(dispatcher.dispatch_request(request, dispatcher.clock()))
    shards = msgspec.json.decode(body, type=ShardsResponse).shards
    with ThreadPoolExecutor(MAX_CONCURRENT_SHARD_COUNT) as executor:
        # The context carries the cancellation of an asynchronous caller.
        futures = [
            executor.submit(contextvars.copy_context().run, fetch_shard_report, shard.id)
            for shard in shards
            if shard.overlaps_prefix(prefix)
        ]
        return merge_reports([future.result() for future in futures])


def fetch_report(dispatcher: Dispatcher, query: str) -> Steps[Report]:
    request = Request(b"GET", f"/v1/cluster{query}", is_long=True, tokenless_type=ClusterResponse)
    envelope, body = yield from dispatcher.dispatch_request(request, dispatcher.clock())
    return envelope.shard_id, msgspec.json.decode(body, type=ClusterResponse)


def fetch_uncached_report(dispatcher: Dispatcher, query: str) -> Steps[Report]:
    """Follows `fetch_report`, whose answer may have been collected before the caller's call."""
    expires_at = dispatcher.clock() + CLUSTER_CACHE_LIFETIME_S
    while (remaining_s := expires_at - dispatcher.clock()) > 0:
        yield Wait((), remaining_s)
    return (yield from fetch_report(dispatcher, query))


def merge_reports(reports: list[Report]) -> tuple[ShardWatermarks, list[str]]:
    """Siblings share origins, so each shard has a watermark of its own."""
    watermarks: ShardWatermarks = {}
    unreached = []
    for shard_id, response in reports:
        watermark = watermarks.setdefault(shard_id, {})
        for member in response.members:
            if member.report is None:
                unreached.append(member.name)
                continue
            for origin, sequence in member.report.watermark.items():
                watermark[origin] = max(sequence, watermark.get(origin, 0))
    return watermarks, unreached
