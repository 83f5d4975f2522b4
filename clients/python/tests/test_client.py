"""Both clients against a real cluster."""

import asyncio
import base64
import json
import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pytest

from clients.python.tests.proxies import without_proxies
from recallstore import (
    Add,
    AsyncClient,
    Client,
    Delete,
    PreconditionFailedError,
    Prefix,
    Put,
    RefusedError,
    Update,
)
from recallstore._token import decode_timestamp

VECTOR = [0.5, -1.0, 2.0, 0.0, 0.25, 3.0]


def test_memory_is_added_searched_updated_and_deleted(client, assistant):
    metadata = {"kind": "fact", "large": 2**70, "nested": {"values": [1.0, None, "ü"]}}
    created_at = datetime(2020, 1, 2, 3, 4, 5, 678901, UTC)
    receipt = client.add_memory(
        assistant, "tea", metadata=metadata, embedding=VECTOR, created_at=created_at
    )
    client.add_memory(assistant, "coffee", embedding=VECTOR)
    filter = {"kind": "fact", "$created_at": {"$lte": created_at}}
    (memory,) = client.search_memories(assistant, embedding=VECTOR, filter=filter).results
    assert (memory.id, memory.metadata, memory.created_at) == (receipt.id, metadata, created_at)
    assert memory.score == pytest.approx(1)

    client.update_memory(assistant, memory.id, metadata={}, if_match=memory.etag)
    with pytest.raises(PreconditionFailedError):
        client.update_memory(assistant, memory.id, metadata=metadata, if_match=memory.etag)
    updated = client.get_memory(assistant, memory.id, include_embedding=True)
    assert (updated.text, updated.metadata, updated.embedding) == ("tea", {}, VECTOR)

    client.delete_memory(assistant, memory.id)
    assert client.get_memory(assistant, memory.id) is None
    assert client.trace_memory(assistant, memory.id).current.op == "delete"
    with pytest.raises(PreconditionFailedError):
        client.put_memory(assistant, memory.id, "tea", if_match="*")


def test_bulk_writes_and_the_three_kinds_of_embedding(client, assistant):
    operations = [
        Add("built-in"),
        Put("none", "no embedding", embedding=None),
        Put("client", "client", embedding=VECTOR),
        Update("client", metadata={"rank": np.int64(3)}),
        Delete("absent"),
    ]
    receipts = client.write_batch(assistant, operations)
    assert [receipt.id for receipt in receipts[1:]] == ["none", "client", "client", "absent"]
    response = client.search_memories([assistant], "built-in")
    assert ([memory.text for memory in response.results], response.skipped_count) == (
        ["built-in"],
        1,
    )
    client.delete_matching(assistant, {"rank": 3})
    assert {memory.text for memory in client.list_memories(assistant)} == {
        "built-in",
        "no embedding",
    }
    assert client.erase_assistant(assistant).erased_count == 2
    assert list(client.list_memories(assistant)) == []


@pytest.mark.parametrize(
    "embedding",
    [VECTOR, tuple(VECTOR), np.array(VECTOR), np.array(VECTOR, ">f4"), np.repeat(VECTOR, 2)[::2]],
)
@without_proxies
def test_embedding_is_sent_as_base64(client, assistant, sent_attempts, embedding):
    client.put_memory(assistant, "m", "text", embedding=embedding)
    encoded = json.loads(sent_attempts[-1].body)["operations"][0]["embedding"]
    assert np.frombuffer(base64.b64decode(encoded), "<f4").tolist() == VECTOR
    assert client.get_memory(assistant, "m", include_embedding=True).embedding == VECTOR


# The index holds only small metadata, so the padding selects the evaluation on log entries.
@pytest.mark.parametrize("padding_bytes", [0, 4096])
def test_filters_match_dotted_keys_and_fold_unicode(client, assistant, padding_bytes):
    def list_ids(filter):
        return [memory.id for memory in client.list_memories(assistant, filter=filter)]

    for id, text, metadata in [
        ("both", "Cafe\u0301", {"app.env": "test", "app": {"env": "prod"}}),
        ("dotted", "Straße", {"app.env": "prod"}),
        ("nested", "cafe", {"app": {"env": "prod"}}),
        ("other", "", {"app.env": "test"}),
    ]:
        metadata |= {"title": text, "padding": "x" * padding_bytes}
        client.put_memory(assistant, id, text, metadata=metadata)
    for field in ("title", "$text"):
        assert list_ids({field: {"$icontains": "CAFÉ"}}) == ["both"]
        assert list_ids({field: {"$icontains": "STRASSE"}}) == ["dotted"]
    assert list_ids({"app.env": "test"}) == ["both", "other"]
    client.delete_matching(assistant, {"app.env": {"$ne": "prod"}})
    assert list_ids(None) == ["both", "dotted", "nested"]


def test_metadata_patch_sets_and_removes_only_its_keys(client, assistant):
    client.put_memory(assistant, "m", "text", metadata={"kept": 1, "removed": 2}, embedding=VECTOR)
    client.update_memory(assistant, "m", metadata_patch={"removed": None, "added": 3})
    assert client.get_memory(assistant, "m").metadata == {"kept": 1, "added": 3}


def test_iterators_fetch_pages_on_demand(client, assistant, sent_attempts):
    names = [f"{assistant}-{index}" for index in range(3)]
    for name in names:
        client.write_batch(name, [Put(str(index), "text") for index in range(3)])
    expected = [(name, str(index)) for name in names for index in range(3)]
    for limit in (None, 0, 4, 5, 100):
        memories = client.list_memories(Prefix(assistant), limit=limit, page_size=2)
        assert [(memory.assistant, memory.id) for memory in memories] == expected[:limit]
    assert list(client.list_assistants(assistant, page_size=2)) == names
    sent_attempts.clear()
    next(client.list_memories(names, page_size=2))
    assert not any(b"cursor" in attempt.body for attempt in sent_attempts)


def test_repeated_idempotency_key_writes_once(client, assistant):
    first, second = (client.add_memory(assistant, "text", idempotency_key="k") for _ in range(2))
    assert (second.id, second.replayed) == (first.id, True)
    with pytest.raises(RefusedError) as raised:
        client.add_memory(assistant, "other text", idempotency_key="k")
    assert raised.value.code == "idempotency_conflict"


def test_key_orders_a_late_attempt_before_later_writes(client, assistant):
    for late_write in [
        lambda key: client.put_memory(assistant, "m", "late", idempotency_key=key),
        lambda key: client.delete_memory(assistant, "m", idempotency_key=key),
        lambda key: client.erase_assistant(assistant, idempotency_key=key),
    ]:
        key = client.create_idempotency_key()
        other_session = client.create_session()
        other_session.put_memory(assistant, "m", "current")
        late_write(key)
        assert other_session.get_memory(assistant, "m").text == "current"


def test_token_has_the_timestamp_of_the_key(client, assistant):
    key = client.create_idempotency_key()
    client.put_memory(assistant, "m", "text", idempotency_key=key)
    assert decode_timestamp(client.token.encode()) == int(key.split(".")[1])


@pytest.mark.parametrize(
    ("arguments", "error_type", "message"),
    [
        ({"id": ""}, ValueError, "id has 0 bytes"),
        ({"id": "x" * 100_000}, ValueError, "id has 100000 bytes"),
        ({"id": 1}, TypeError, "id has type int"),
        ({"metadata": {"a": ["x" * (1 << 20)] * 33}}, ValueError, "request body"),
        ({"metadata": {"a": float("nan")}}, ValueError, "not JSON compliant"),
        ({"metadata": {"a": {1}}}, TypeError, "type set"),
        ({"created_at": datetime(2020, 1, 1)}, ValueError, "time zone"),
        ({"embedding": np.ones((1, 6))}, ValueError, r"shape \(1, 6\)"),
        ({"embedding": [VECTOR]}, ValueError, "flat sequence"),
        ({"embedding": b"abcdef"}, TypeError, "type bytes"),
        ({"embedding": [1.0]}, RefusedError, "dimension"),
        ({"embedding": [float("nan")] * 6}, RefusedError, "finite"),
        ({"idempotency_key": "a\r\nIf-Match: *"}, ValueError, "idempotency_key"),
        ({"idempotency_key": ""}, ValueError, "idempotency_key"),
        ({"durability": "planet"}, RefusedError, "Recall-Durability"),
        ({"metdata": {}}, TypeError, "metdata"),
    ],
)
@without_proxies
def test_invalid_argument_is_named_and_writes_nothing(
    client, assistant, arguments, error_type, message
):
    with pytest.raises(error_type, match=message):
        client.put_memory(assistant, **{"id": "m", "text": "text", **arguments})
    assert list(client.list_memories(assistant)) == []


def test_threads_share_a_session_whose_token_stays_bounded(cluster, assistant):
    def write_and_read(index):
        client.put_memory(f"{assistant}-{index}", "m", str(index))
        assert client.token.count(",") < 4
        return client.get_memory(f"{assistant}-{index}", "m").text

    with (
        Client(directory=cluster.directory, timeout=60, max_concurrency=4) as client,
        ThreadPoolExecutor(16) as executor,
    ):
        assert list(executor.map(write_and_read, range(64))) == list(map(str, range(64)))
        assert len(list(client.list_memories(Prefix(assistant)))) == 64
        assert "," not in client.token


async def test_tasks_share_a_session_whose_token_stays_bounded(cluster, assistant):
    async def add_memory(index):
        receipt = await client.add_memory(assistant, str(index), embedding=VECTOR)
        assert client.token.count(",") < 32
        return receipt.id

    async with AsyncClient(directory=cluster.directory, timeout=60) as client:
        ids = await asyncio.gather(*map(add_memory, range(200)))
        listed_ids = [memory.id async for memory in client.list_memories(assistant, page_size=64)]
        assert listed_ids == sorted(ids)


def test_token_of_many_concurrent_calls_is_accepted(client, assistant):
    client.put_memory(assistant, "m", "text")
    # 32 parts that name the origins of a large cluster have about this size.
    part_count = 18_000 // (len(client.token) + 1)
    session = client.create_session(",".join([client.token] * part_count))
    assert session.get_memory(assistant, "m").text == "text"


async def test_cancelled_call_leaves_the_client_usable(cluster, assistant):
    async with AsyncClient(directory=cluster.directory, timeout=60, max_concurrency=1) as client:
        await client.write_batch(assistant, [Put("a", "a"), Put("b", "b")])
        for yield_count in range(30):
            task = asyncio.create_task(client.get_memory(assistant, "a"))
            for _ in range(yield_count):
                await asyncio.sleep(0)
            task.cancel()
            assert (await client.get_memory(assistant, "b")).text == "b"


def test_async_client_works_in_successive_event_loops(cluster, assistant):
    client = AsyncClient(directory=cluster.directory, timeout=60)
    asyncio.run(client.put_memory(assistant, "m", "text"))
    assert asyncio.run(client.get_memory(assistant, "m")).text == "text"


@without_proxies
def test_forked_process_does_not_share_connections(client, assistant):
    def read_repeatedly(id):
        for _ in range(100):
            assert client.get_memory(assistant, id).text == id

    client.write_batch(assistant, [Put("parent", "parent"), Put("child", "child")])
    child = multiprocessing.get_context("fork").Process(target=read_repeatedly, args=["child"])
    child.start()
    read_repeatedly("parent")
    child.join()
    assert child.exitcode == 0


def test_session_continues_from_a_token(client, assistant, sent_attempts):
    client.put_memory(assistant, "m", "text")
    assert client.create_session().token == ""
    assert client.create_session(client.token + "\n").get_memory(assistant, "m").text == "text"
    assert dict(sent_attempts[-1].headers)[b"Recall-Token"].decode() == client.token
    with pytest.raises(RefusedError, match="not issued by this cluster"):
        client.create_session("invalid").get_memory(assistant, "m")


@without_proxies
def test_token_that_exceeds_the_header_limit_is_merged(client, assistant):
    sessions = [client.create_session() for _ in range(2)]
    for index, session in enumerate(sessions):
        session.put_memory(assistant, str(index), "text")
    session = client.create_session(",".join(each.token for each in sessions for _ in range(1000)))
    assert len(list(session.list_memories(assistant))) == 2
    assert "," not in session.token
