"""`expires_at` in the client, LangGraph's `ttl`, and mem0's `expiration_date`."""

import time
from datetime import UTC, date, datetime, timedelta

import pytest
from mem0 import Memory

from clients.python.tests.proxies import without_proxies
from clients.python.tests.test_langgraph import INDEX
from clients.python.tests.test_mem0 import config, list_texts  # noqa: F401 (a fixture)
from recallstore import PreconditionFailedError, Prefix
from recallstore.langgraph import RecallStore

FAR_FUTURE = datetime(2100, 1, 1, tzinfo=UTC)
TWO_VECTORS = ["text", "title"]
VALUE = {"text": "green tea", "title": "drink"}

pytestmark = without_proxies


def list_expiries(client, prefix):
    return [memory.expires_at for memory in client.list_memories(Prefix(prefix))]


def test_an_update_keeps_moves_or_clears_the_expiry(client, assistant):
    id = client.add_memory(assistant, "tea", expires_at=FAR_FUTURE).id
    client.update_memory(assistant, id, text="green tea")
    response = client.search_memories(assistant, "tea")
    assert response.results[0].expires_at == FAR_FUTURE > response.read_at
    client.update_memory(assistant, id, expires_at=None)
    assert client.get_memory(assistant, id).expires_at is None
    client.update_memory(assistant, id, expires_at=response.read_at - timedelta(seconds=1))
    assert client.get_memory(assistant, id) is None
    with pytest.raises(PreconditionFailedError):
        client.update_memory(assistant, id, expires_at=FAR_FUTURE)
    with pytest.raises(ValueError, match="time zone"):
        client.put_memory(assistant, id, "tea", expires_at=datetime(2100, 1, 1))


def test_every_read_omits_an_expired_item(client, assistant):
    store = RecallStore(client, name=assistant, index=INDEX, ttl={"default_ttl": 0.005})
    store.put(("expired",), "key", VALUE, TWO_VECTORS)
    store.put(("kept",), "key", VALUE, ttl=60)
    store.put(("kept",), "key", VALUE, ttl=None)
    time.sleep(0.4)
    assert store.get(("expired",), "key") is None
    assert store.list_namespaces() == [("kept",)]
    for query in (None, "green tea"):
        assert [item.namespace for item in store.search((), query=query)] == [("kept",)]
    assert list_expiries(client, assistant) == [None]


@pytest.mark.parametrize("query", [None, "green tea"])
def test_a_read_refreshes_all_vectors_of_an_item_once(client, assistant, query):
    store = RecallStore(client, name=assistant, index=INDEX)
    store.put(("user",), "key", VALUE, TWO_VECTORS, ttl=60)

    def read_item(**options):
        if query is None:
            return store.get(("user",), "key", **options)
        return store.search(("user",), query=query, **options)[0]

    written = list_expiries(client, assistant)
    updated_at = read_item(refresh_ttl=False).updated_at
    assert list_expiries(client, assistant) == written == [written[0]] * 2
    read_item()
    refreshed = list_expiries(client, assistant)
    assert refreshed[0] == refreshed[1] > written[0]
    assert read_item().updated_at == updated_at
    assert list_expiries(client, assistant) == refreshed


def test_get_all_finds_an_old_memory_behind_many_expired_ones(config):  # noqa: F811
    memory, today = Memory.from_config(config), datetime.now(UTC).date()
    memory.add("Likes tea", user_id="u1", infer=False, expiration_date=today + timedelta(days=1))
    messages = [{"role": "user", "content": f"Note {index}"} for index in range(100)]
    memory.add(messages, user_id="u1", infer=False, expiration_date=today - timedelta(days=1))
    assert list_texts(memory.get_all(filters={"user_id": "u1"})) == ["Likes tea"]


def test_a_locator_lives_at_least_as_long_as_its_memory(config, client, assistant):  # noqa: F811
    memory, prefix = Memory.from_config(config), f"mem0/{assistant}/"
    added = memory.add("Likes tea", user_id="u1", infer=False, expiration_date=date(2099, 12, 31))
    id = added["results"][0]["id"]
    memory.update(id, "Likes coffee")
    assert list_expiries(client, prefix) == [FAR_FUTURE + timedelta(hours=1), FAR_FUTURE]
    memory.update(id, expiration_date="2100-01-01")
    assert list_expiries(client, prefix) == [None, FAR_FUTURE + timedelta(days=1)]
    memory.update(id, expiration_date=None)
    assert list_expiries(client, prefix) == [None, None]


@pytest.mark.parametrize("last_day", ["9999-12-30", "9999-12-31"])
def test_a_date_in_the_last_year_means_never(config, client, assistant, last_day):  # noqa: F811
    memory = Memory.from_config(config)
    added = memory.add("Likes tea", user_id="u1", infer=False, expiration_date=last_day)
    memory.update(added["results"][0]["id"], expiration_date=last_day)
    assert list_expiries(client, f"mem0/{assistant}/") == [None, None]


def test_keep_expired_leaves_the_expiry_to_mem0(config):  # noqa: F811
    config["vector_store"]["config"]["keep_expired"] = True
    memory, filters = Memory.from_config(config), {"user_id": "u1"}
    memory.add("Likes tea", user_id="u1", infer=False, expiration_date="2020-01-01")
    assert list_texts(memory.get_all(filters=filters)) == []
    assert list_texts(memory.get_all(filters=filters, show_expired=True)) == ["Likes tea"]
