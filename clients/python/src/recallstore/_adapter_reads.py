"""The adapters' reads that need more than the client's methods promise."""

import dataclasses
import heapq
import time

from recallstore._client import Client
from recallstore._endpoint import UNAVAILABLE
from recallstore._errors import UnavailableError
from recallstore._inputs import JsonObject, Scope
from recallstore._limits import MAX_LIST_LIMIT
from recallstore._member_watermarks import fetch_member_watermarks
from recallstore._request import ShardWatermarks
from recallstore._responses import Memory


def create_update_reader(client: Client, min_watermarks: ShardWatermarks | None = None) -> Client:
    """Returns a client of the same session, for the reads from which a write is decided.

    Other reads wait only for the session's writes, so a failover can return them an older state.
    """
    reader = client.create_session()
    reader._session = dataclasses.replace(
        client._session, reads_for_update=True, min_watermarks=min_watermarks
    )
    return reader


def create_cluster_reader(client: Client, prefix: str) -> tuple[Client, list[str]]:
    """Returns a client whose reads see all that the members hold now, and the unreached members.

    It covers the shards that can have an assistant whose name starts with `prefix`.
    """
    # A member that stalls for a second misses one report.
    for _ in range(2):
        watermarks, unreached = fetch_member_watermarks(client, prefix)
        if not unreached:
            break
    return create_update_reader(client, watermarks), unreached


def wait_for_all_members(client: Client, prefix: str) -> Client:
    """Like `create_cluster_reader`, but raises if a member stays unreached for the timeout."""
    deadline = time.monotonic() + client._session.dispatcher.timeout_s
    while True:
        reader, unreached = create_cluster_reader(client, prefix)
        if not unreached:
            return reader
        if time.monotonic() >= deadline:
            message = f"the call needs all members, but {', '.join(unreached)} cannot be reached"
            raise UnavailableError(message, UNAVAILABLE)


def list_newest_memories(
    client: Client, scope: Scope, filter: JsonObject | None, limit: int | None
) -> list[Memory]:
    """Unlike pages in the order `newest`, this misses no memory that is updated meanwhile."""
    steps = client._session.list_memories(
        scope, filter=filter, order="newest", limit=limit, page_size=MAX_LIST_LIMIT
    )
    page = client._transport.run_steps(steps)
    if page.fetch_next is None or len(page.items) == limit:
        return page.items
    memories = client.list_memories(scope, filter=filter)
    if limit is None:
        return sorted(memories, key=lambda memory: memory.updated_at, reverse=True)
    return heapq.nlargest(limit, memories, key=lambda memory: memory.updated_at)
