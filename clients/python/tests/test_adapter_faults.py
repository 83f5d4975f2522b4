"""Cancellations, refusals and concurrent calls between the requests of an adapter's call."""

import asyncio
import copy
import dataclasses
import itertools
import json
import threading

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from langgraph.store.base import PutOp
from mem0 import AsyncMemory, Memory

import recallstore
from clients.python.tests.interception import build_refusal, intercept_attempts, is_write
from clients.python.tests.test_mem0 import VECTOR, install_scripted_models
from recallstore import Client, Prefix, RefusedError
from recallstore._steps import NoResponse, Response
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store, register_provider
from tools.harness.local_cluster import DIMENSION

EMBEDDINGS = DeterministicFakeEmbedding(size=DIMENSION)
NAMESPACE = ("users", "ada")


@pytest.fixture
def urls(cluster):
    """With one URL, no attempt is hedged."""
    return [cluster.urls["r1-1"]]


@pytest.fixture
def other_client(cluster, urls):
    with Client(urls, cluster.read_key(), timeout=60) as client:
        yield client


@pytest.fixture
def mem0_config(client, assistant, monkeypatch):
    register_provider()
    install_scripted_models(monkeypatch)
    store = {"provider": "recallstore", "config": {"client": client, "collection_name": assistant}}
    return {"vector_store": store, "history_db_path": ":memory:"}


@pytest.fixture
def vector_store(client, assistant):
    return RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant)


def refuse_writes(client, is_refused):
    def handle_attempt(send_attempt, attempt):
        if is_write(attempt) and is_refused(attempt):
            return build_refusal("forbidden", 403)
        return send_attempt(attempt)

    return intercept_attempts(client, handle_attempt)


def run_before_attempt(client, is_selected, function):
    """Calls `function` once, before the first attempt that `is_selected` accepts is sent."""
    pending_functions = [function]

    def handle_attempt(send_attempt, attempt):
        if pending_functions and is_selected(attempt):
            pending_functions.pop()()
            return build_refusal("no_peer", 503)
        return send_attempt(attempt)

    return intercept_attempts(client, handle_attempt)


@pytest.mark.parametrize(
    "method", ["aput", "aadd_texts", "aadd_documents", "afrom_texts", "adelete", "add"]
)
def test_cancelled_call_sends_no_further_attempt(
    client, assistant, vector_store, mem0_config, method
):
    start_call = {
        "aput": lambda: RecallStore(client, name=assistant).aput(NAMESPACE, "key", {}),
        "aadd_texts": lambda: vector_store.aadd_texts(["text"]),
        "aadd_documents": lambda: vector_store.aadd_documents([Document("text")]),
        "afrom_texts": lambda: RecallVectorStore.afrom_texts(
            ["text"], EMBEDDINGS, client=client, assistant=assistant
        ),
        "adelete": lambda: vector_store.adelete(["id"]),
        "add": lambda: AsyncMemory.from_config(mem0_config).add("text", user_id="ada"),
    }[method]
    has_sent, is_cancelled, writes = threading.Event(), threading.Event(), []

    def refuse_first_write(send_attempt, attempt):
        if is_write(attempt):
            writes.append(attempt)
            if len(writes) == 1:
                has_sent.set()
                is_cancelled.wait(60)
                return build_refusal("no_peer", 503)
        return send_attempt(attempt)

    async def cancel_call():
        task = asyncio.create_task(start_call())
        assert await asyncio.to_thread(has_sent.wait, 60)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        is_cancelled.set()

    with intercept_attempts(client, refuse_first_write):
        # This also waits for the call's thread.
        asyncio.run(cancel_call())
    assert len(writes) == 1


async def test_async_add_uses_the_methods_of_a_subclass(client, assistant):
    class RedactingStore(RecallVectorStore):
        def add_documents(self, documents, **kwargs):
            return super().add_documents([Document("redacted")], **kwargs)

        async def aadd_documents(self, documents, **kwargs):
            return await super().aadd_documents(documents, **kwargs)

    store = RedactingStore(EMBEDDINGS, client=client, assistant=assistant)
    (document,) = store.get_by_ids(await store.aadd_documents([Document("secret")]))
    assert document.page_content == "redacted"


async def test_async_add_of_a_copied_store_uses_the_copy(client, assistant):
    class TaggingStore(RecallVectorStore):
        user = "ada"

        def add_documents(self, documents, **kwargs):
            return super().add_documents([Document(self.user)], **kwargs)

    store = copy.copy(TaggingStore(EMBEDDINGS, client=client, assistant=assistant))
    store.user = "bob"
    (document,) = store.get_by_ids(await store.aadd_documents([Document("text")]))
    assert document.page_content == "bob"


def test_mem0_retry_does_not_restore_a_deleted_memory(client, other_client, assistant, mem0_config):
    other_store = RecallMem0Store(other_client, assistant)

    def delete_stored_memories(attempt):
        (records,) = other_store.list()
        if deleted_ids or not records:
            return False
        deleted_ids.append(records[0].id)
        other_store.delete(records[0].id)
        return True

    deleted_ids = []
    with refuse_writes(client, delete_stored_memories):
        Memory.from_config(mem0_config).add("Tea in Oslo", user_id="ada")
    ((record,),) = other_store.list()
    assert record.id not in deleted_ids


def test_each_write_of_an_adapter_fetches_the_time(vector_store, sent_attempts):
    for _ in range(5):
        vector_store.delete(["id"])
    assert [attempt.target for attempt in sent_attempts].count(b"/v1/status") >= 5


def test_refusal_after_a_successful_batch_is_a_partial_write(client, assistant, vector_store):
    ids = [*map(str, range(200)), "refused"]
    graph_store = RecallStore(client, name=assistant)
    with refuse_writes(client, lambda attempt: b"refused" in attempt.body):
        for write_ids in (
            lambda ids: vector_store.add_texts(ids, ids=ids),
            vector_store.delete,
            lambda ids: graph_store.batch([PutOp(NAMESPACE, id, {}) for id in ids]),
        ):
            with pytest.raises(recallstore.PartialWriteError, match="after 1 of its writes"):
                write_ids(ids)
            with pytest.raises(RefusedError):
                write_ids(ids[::-1])


def test_mem0_delete_succeeds_if_only_its_locator_remains(client, assistant):
    store = RecallMem0Store(client, assistant)
    store.insert([VECTOR], [{"user_id": "ada"}], ["m"])
    with refuse_writes(client, lambda attempt: b"locators" in attempt.target):
        store.delete("m")
    assert store.get("m") is None


@pytest.mark.parametrize("memory_type", [Memory, AsyncMemory])
def test_mem0_add_raises_if_it_stores_only_some_memories(client, mem0_config, memory_type):
    memory = memory_type.from_config(mem0_config)
    resolve_result = asyncio.run if memory_type is AsyncMemory else lambda result: result
    with (
        refuse_writes(client, lambda attempt: b"Lives in Oslo" in attempt.body),
        pytest.raises(recallstore.RecallstoreError, match="the add stored") as raised,
    ):
        resolve_result(memory.add("Tea in Oslo", user_id="ada"))
    ((record,),) = memory.vector_store.list()
    assert f"stored the memories {[record.id]}" in str(raised.value)


@pytest.mark.parametrize(("method", "arguments"), [("add", ["Tea in Oslo"]), ("delete_all", [])])
async def test_mem0_passes_on_the_only_report_of_a_lost_write(
    client, mem0_config, method, arguments
):
    def report_loss_once(send_attempt, attempt):
        if has_reported.is_set() or b"locators" not in attempt.target:
            return send_attempt(attempt)
        has_reported.set()
        error = {"code": "session_write_lost", "message": "injected loss", "outcome": "refused"}
        body = {"error": error | {"retryable": False}, "token": client.token.split(",")[-1]}
        return Response(410, [], json.dumps(body).encode())

    memory, has_reported = AsyncMemory.from_config(mem0_config), threading.Event()
    await memory.add("coffee", user_id="ada", infer=False)
    with (
        intercept_attempts(client, report_loss_once),
        pytest.raises(recallstore.RecallstoreError, match="injected loss"),
    ):
        await getattr(memory, method)(*arguments, user_id="ada")


@pytest.mark.parametrize("is_response_lost", [False, True])
async def test_async_delete_all_reports_no_refusal_after_a_delete(
    client, mem0_config, is_response_lost
):
    def refuse_after_delete(send_attempt, attempt):
        if has_deleted.is_set():
            return build_refusal("forbidden", 403)
        result = send_attempt(attempt)
        if is_write(attempt) and getattr(result, "status", None) == 200:
            has_deleted.set()
            return NoResponse("injected loss", was_sent=True) if is_response_lost else result
        return result

    memory, has_deleted = AsyncMemory.from_config(mem0_config), threading.Event()
    await memory.add("tea", user_id="ada", infer=False)
    with (
        intercept_attempts(client, refuse_after_delete),
        pytest.raises(recallstore.PartialWriteError),
    ):
        await memory.delete_all(user_id="ada")
    assert has_deleted.is_set()


@pytest.mark.parametrize("method", ["erase_user", "reset"])
@pytest.mark.parametrize("is_add_interrupted", [True, False])
def test_mem0_add_during_an_erasure_is_erased_or_readable(
    client, other_client, assistant, method, is_add_interrupted
):
    def add_memory(client, id="m"):
        payload = {"user_id": "ada", "agent_id": "travel"}
        RecallMem0Store(client, assistant).insert([VECTOR], [payload], [id])

    def erase_memories(client):
        store = RecallMem0Store(client, assistant)
        store.reset() if method == "reset" else store.erase_user("ada")

    add_memory(client, "earlier")
    outer, inner = (add_memory, erase_memories)[:: 1 if is_add_interrupted else -1]
    target = b"memories%2Fuser_id" if is_add_interrupted else b"locators"
    with run_before_attempt(
        client, lambda each: is_write(each) and target in each.target, lambda: inner(other_client)
    ):
        outer(client)
    store = RecallMem0Store(client, assistant)
    found_ids = ["m"] if store.get("m") else []
    for filters in ({"user_id": "ada"}, {"agent_id": "travel"}):
        assert [record.id for record in store.list(filters)[0]] == found_ids


@pytest.mark.parametrize("method", ["erase_user", "reset"])
@pytest.mark.parametrize("write_index", range(5))
@pytest.mark.parametrize("is_delayed", [False, True])
def test_mem0_references_exist_only_with_their_memory_after_an_erasure(
    client, other_client, assistant, method, write_index, is_delayed
):
    """The erasure runs before one of the add's five writes, which keeps its key if `is_delayed`."""
    store, eraser = (RecallMem0Store(each, assistant) for each in (client, other_client))
    write_indexes = itertools.count()

    def erase_before_write(send_attempt, attempt):
        if not is_write(attempt):
            return send_attempt(attempt)
        if next(write_indexes) == write_index:
            eraser.reset() if method == "reset" else eraser.erase_user("ada")
            if not is_delayed:
                return build_refusal("no_peer", 503)
        attempt.headers = [each for each in attempt.headers if each[0] != b"Recall-First-Attempt"]
        # The client's own retry would count as a further write, and could have a new key.
        results = (send_attempt(attempt) for _ in itertools.count())
        return next(each for each in results if getattr(each, "status", 503) not in (429, 503, 504))

    with intercept_attempts(client, erase_before_write):
        store.insert([VECTOR], [{"user_id": "ada", "agent_id": "travel"}], ["m"])
    names = [name.split("/")[2] for name in client.list_assistants(f"mem0/{assistant}/")]
    if write_index > 2 or (write_index == 2 and is_delayed and method == "erase_user"):
        assert names == []
    else:
        assert names == ["locators", "memories", "partitions"]


@pytest.mark.parametrize("erased_name", [b"locators", b"partitions"])
def test_mem0_reset_removes_the_references_of_an_add_that_it_erases(
    client, other_client, assistant, erased_name
):
    store, writer = (RecallMem0Store(each, assistant) for each in (client, other_client))
    store.insert([VECTOR], [{"user_id": "ada", "agent_id": "travel"}])
    with run_before_attempt(
        client,
        lambda attempt: is_write(attempt) and erased_name in attempt.target,
        lambda: writer.insert([VECTOR], [{"user_id": "bob", "agent_id": "shopping"}]),
    ):
        store.reset()
    assert list(client.list_assistants(f"mem0/{assistant}/")) == []


@pytest.mark.parametrize("max_page_size", [10_000, 100])
def test_large_search_returns_an_item_that_is_replaced_meanwhile(
    client, other_client, assistant, max_page_size
):
    writer = RecallStore(other_client, name=assistant)
    writer.put(NAMESPACE, "oldest", {})
    writer.batch([PutOp(NAMESPACE, str(index), {}) for index in range(599)])

    def replace_after_page(send_attempt, attempt):
        # A replica also shortens a page of over 32 MiB.
        attempt.body = attempt.body.replace(b":1000", b":%d" % min(max_page_size, 1000))
        result = send_attempt(attempt)
        writer.put(NAMESPACE, "oldest", {})
        return result

    with intercept_attempts(client, replace_after_page):
        items = RecallStore(client, name=assistant).search(NAMESPACE, limit=1000)
    assert len({item.key for item in items}) == len(items) == 600
    assert items == sorted(items, key=lambda item: item.updated_at, reverse=True)


def test_item_with_many_vectors_is_replaced(client, assistant):
    store = RecallStore(client, name=assistant, index={"embed": EMBEDDINGS, "fields": ["texts[*]"]})
    for text_count in (501, 502):
        store.put(NAMESPACE, "key", {"texts": list(map(str, range(text_count)))})
        assert len(list(client.list_memories(Prefix(assistant)))) == text_count
        assert len(store.get(NAMESPACE, "key").value["texts"]) == text_count
    # Concurrent puts can leave further vectors of the key.
    metadata = list(client.list_memories(Prefix(assistant), limit=2))[1].metadata
    orphans = [
        recallstore.Put(f"{index}/old", "", metadata=metadata, embedding=VECTOR)
        for index in range(1, 600)
    ]
    client.write_batch(f"{assistant}.users.ada.", orphans)
    store.delete(NAMESPACE, "key")
    assert list(client.list_memories(Prefix(assistant))) == []


def test_item_with_a_zero_vector_has_no_score(client, assistant):
    index = {"embed": lambda texts: [[float(text != "zero")] * DIMENSION for text in texts]}
    store = RecallStore(client, name=assistant, index=index | {"fields": ["text"]})
    store.put(NAMESPACE, "key", {"text": "zero"})
    for query in ("tea", "zero"):
        assert [item.score for item in store.search(NAMESPACE, query=query)] == [None]


def test_wrong_dims_is_refused(client, assistant):
    store = RecallStore(client, name=assistant, index={"embed": EMBEDDINGS, "dims": 7})
    with pytest.raises(ValueError, match="dims is 7"):
        store.put(NAMESPACE, "key", {"text": "tea"})


def test_vector_store_takes_the_arguments_that_langchain_specifies(vector_store):
    vector_store.add_texts(["tea"], ids=["1"])
    assert len(vector_store.as_retriever().invoke("tea", verbose=True, fetch_k=5)) == 1
    assert len(vector_store.get_by_ids(["1", "", "x" * 600])) == 1
    assert vector_store.similarity_search("tea", k=0) == []
    vector_store.delete(["1"], filter=None)
    assert vector_store.get_by_ids(["1"]) == []


def test_mem0_record_converts_to_a_dict(client, assistant):
    store = RecallMem0Store(client, assistant)
    store.insert([VECTOR], [{"data": "tea"}], ["m"])
    assert dataclasses.asdict(store.get("m"))["payload"] == {"data": "tea"}


def test_mem0_configuration_error_omits_the_api_key(mem0_config):
    mem0_config["vector_store"]["config"]["api_key"] = "secret-value"
    with pytest.raises((TypeError, ValueError), match="api_key") as raised:
        Memory.from_config(mem0_config)
    assert "secret-value" not in str(raised.value)
