"""Runs the recipes of docs/migration.md on real stores.

Chroma and pgvector are large, so only `scripts/check-migrations` installs them.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path
from unittest import mock

import pytest
from mem0 import Memory
from qdrant_client import QdrantClient, models

from clients.python.tests.test_mem0 import _scripted_entities, install_scripted_models  # noqa: F401
from recallstore import Client, RefusedError
from recallstore.mem0 import copy_memories, register_provider
from tools.harness.local_cluster import BINARY, DIMENSION
from tools.harness.ports import find_free_ports

GUIDE = (Path(__file__).parents[3] / "docs/migration.md").read_text()
TEXTS = ["C:\\new", "two\nlines\tand a tab", 'a "quote"', "東京 🍕", "\\N"]
MEM0_PAYLOAD = {"hash": "0" * 32, "user_id": "u"}
VECTORS = [[index + 0.5, -0.25] + [1.0] * (DIMENSION - 2) for index in range(len(TEXTS))]


@pytest.fixture
def client(cluster):
    with Client(cluster.urls["r1-1"], cluster.read_key(), timeout=60) as client:
        yield client


@pytest.fixture(autouse=True)
def _environment(cluster, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", f"{Path(BINARY).parent}:{os.environ['PATH']}")
    for name, value in cluster.build_environment([cluster.urls["r1-1"]]).items():
        monkeypatch.setenv(name, value)


@pytest.fixture
def postgres_url(monkeypatch):
    if not (directory := os.getenv("PGVECTOR_DIRECTORY")):
        pytest.skip("PGVECTOR_DIRECTORY is unset; run scripts/check-migrations")
    port, user = str(find_free_ports(1)), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as data:
        shutil.chown(data, user or os.geteuid())

        def run_control(*arguments):
            command = [f"{directory}/pg_ctl", "--silent", "--pgdata", data, *arguments]
            subprocess.run(command, user=user, cwd=data, check=True)

        run_control("init", "--options=--username=postgres --encoding=UTF8 --no-sync")
        run_control("start", f"--options=-p {port} -k {data}", f"--log={data}/log")
        variables = {"PGHOST": "127.0.0.1", "PGPORT": port, "PGUSER": "postgres"}
        for name, value in (variables | {"PATH": f"{os.environ['PATH']}:{directory}"}).items():
            monkeypatch.setenv(name, value)
        try:
            yield f"postgresql://postgres@127.0.0.1:{port}/postgres"
        finally:
            run_control("stop", "--mode=immediate")


def run_recipe(heading, **names):
    section = GUIDE.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    for language, code in re.findall(r"```(\w+)\n(.*?)```", section, re.DOTALL):
        if language == "python":
            exec(code, names)
        else:
            subprocess.run(["bash", "-ec", code], check=True)
    return names


def run_import(content, *options):
    command = [BINARY, "import", "-", *options]
    return subprocess.run(command, input=content, capture_output=True, text=True)


def list_contents(client, assistant):
    memories = client.list_memories(assistant, include_embedding=True)
    return [(each.id, each.text, each.metadata, each.embedding) for each in memories]


def list_expected_contents(metadata):
    return [(str(index), TEXTS[index], metadata, each) for index, each in enumerate(VECTORS)]


def test_qdrant(client, assistant):
    qdrant, metadata = QdrantClient(":memory:"), {"tags": ["a"], "rank": 2**60 + 1}
    qdrant.create_collection("memories", models.VectorParams(size=DIMENSION, distance="Dot"))
    payloads = [{"user": assistant, "text": text, **metadata} for text in TEXTS]
    qdrant.upsert("memories", models.Batch(ids=[*range(5)], vectors=VECTORS, payloads=payloads))
    run_recipe("Qdrant", qdrant=qdrant)
    assert list_contents(client, assistant) == list_expected_contents(metadata)


def test_chroma(client):
    chromadb = pytest.importorskip("chromadb", reason="run scripts/check-migrations")
    chroma = chromadb.EphemeralClient(chromadb.Settings(anonymized_telemetry=False))
    collection = chroma.create_collection("notes", embedding_function=None)
    collection.add([*"01234"], VECTORS, [{"rank": 3}] * 5, TEXTS)
    run_recipe("Chroma", collection=collection)
    assert list_contents(client, "notes") == list_expected_contents({"rank": 3})


def test_pgvector(client, postgres_url):
    with pytest.importorskip("psycopg").connect(postgres_url) as connection:
        connection.execute(
            "CREATE EXTENSION vector; CREATE TABLE memories (id bigint, user_id int, content text, "
            "embedding vector, rank int DEFAULT 3, created_at timestamptz DEFAULT '2020-01-02Z')"
        )
        for index, (text, vector) in enumerate(zip(TEXTS, VECTORS, strict=True)):
            row = index, text, str(vector)
            connection.execute("INSERT INTO memories VALUES (%s, 77, %s, %s)", row)
    run_recipe("pgvector")
    assert list_contents(client, "77") == list_expected_contents({"rank": 3})
    assert client.get_memory("77", "0").created_at.year == 2020
    for line in Path("pgvector.jsonl").read_text().splitlines():
        result = run_import(line, "--assistant=misread", "--map=text=content", "--map=metadata=*")
        assert ("--escapes postgres-copy" in result.stderr) == ("\\" in line)


@pytest.mark.usefixtures("_scripted_entities")
@pytest.mark.parametrize("provider", ["qdrant", "chroma", "pgvector"])
def test_mem0(provider, request, tmp_path, monkeypatch):
    install_scripted_models(monkeypatch)
    monkeypatch.setattr("recallstore.mem0._migration.PAGE_SIZE", 2)
    options = {"path": str(tmp_path / provider), "embedding_model_dims": DIMENSION}
    if provider == "chroma":
        pytest.importorskip("chromadb", reason="run scripts/check-migrations")
        del options["embedding_model_dims"]
    elif provider == "pgvector":
        del options["path"]
        options["connection_string"] = request.getfixturevalue("postgres_url")
    config = {"vector_store": {"provider": provider, "config": options}}
    config["history_db_path"] = ":memory:"
    source, filters = Memory.from_config(config), {"user_id": provider}
    source.add("I like tea and live in Oslo", user_id=provider)
    for text in TEXTS:
        source.add(text, user_id=provider, agent_id=provider, metadata={"rank": 3}, infer=False)
    source.add("private", user_id=f"other-{provider}", infer=False)

    def read_answers(memory):
        listed = [memory.get_all(filters=each) for each in (filters, {"agent_id": provider})]
        found = memory.search("zzz", filters=filters, threshold=0)["results"]
        entities = memory.entity_store.list(filters=filters, top_k=10)[0]
        return (
            # pgvector lists in no defined order.
            [
                sorted(each["results"], key=lambda row: row["id"] if provider == "pgvector" else "")
                for each in listed
            ],
            # Chroma ranks by the Euclidean distance.
            (set if provider == "chroma" else list)(each["id"] for each in found),
            [(each.id, each.payload["linked_memory_ids"]) for each in entities],
        )

    expected = read_answers(source)
    assert (len(expected[1]), len(expected[2])) == (7, 1)
    if provider == "qdrant":
        source.vector_store.client.close()
    target = Memory.from_config(run_recipe("mem0", config=config)["new_config"])
    assert read_answers(target) == expected
    first = expected[0][0][0]
    assert target.get(first["id"])["memory"] == first["memory"]


@pytest.fixture
def mem0_pair(client, assistant, monkeypatch):
    """A source in Qdrant and an empty target, both without keyword scores."""
    register_provider()
    install_scripted_models(monkeypatch)
    source_options = {"client": QdrantClient(":memory:"), "embedding_model_dims": DIMENSION}
    target_options = {"client": client, "collection_name": assistant, "keyword_search": False}
    return [
        Memory.from_config(
            {"vector_store": {"provider": name, "config": options}, "history_db_path": ":memory:"}
        )
        for name, options in [("qdrant", source_options), ("recallstore", target_options)]
    ]


def test_a_copy_keeps_the_order_of_lists_and_the_scores(mem0_pair, monkeypatch):
    monkeypatch.setattr("recallstore.mem0._bulk_loads.CHUNK_SIZE", 7)
    source, target = mem0_pair
    for index in range(30):
        source.add(f"tea {index}", user_id=f"u{index % 2}", agent_id="a", infer=False)
    assert copy_memories(source, target) == copy_memories(source, target) == 30
    for filters in ({"user_id": "u0"}, {"agent_id": "a"}):
        assert target.get_all(filters=filters, top_k=9) == source.get_all(filters=filters, top_k=9)
        expected, found = (
            {hit["id"]: hit["score"] for hit in hits["results"]}
            for hits in (each.search("tea", filters=filters, top_k=30) for each in mem0_pair)
        )
        assert expected
        assert found == pytest.approx(expected, abs=1e-5)


def test_a_copy_makes_one_write_for_each_assistant(mem0_pair, client, assistant, monkeypatch):
    source, target = mem0_pair
    payloads = [{"data": "tea", "user_id": f"u{index % 5}"} for index in range(600)]
    source.vector_store.insert([VECTORS[0]] * 600, payloads, [str(uuid.uuid4()) for _ in payloads])
    monkeypatch.setattr(Client, "get_memory", None)
    with mock.patch.object(client, "write_batch", wraps=client.write_batch) as spy:
        copy_memories(source, target)
    written = sorted(call.args[0] for call in spy.call_args_list)
    assert written == list(client.list_assistants(f"mem0/{assistant}/"))


def test_a_copy_keeps_an_entity_with_too_many_links(mem0_pair):
    source, target = mem0_pair
    ids = [str(uuid.uuid4()) for _ in range(3000)]
    payload = {"data": "Oslo", "user_id": "u", "linked_memory_ids": ids}
    source.entity_store.insert([VECTORS[0]], [payload], ids[:1])
    copy_memories(source, target)
    assert target.entity_store.get(ids[0]).payload["linked_memory_ids"] == ids[:1400]


@pytest.mark.parametrize("fields", [{"user_id": "other"}, {"user_id": "*"}, {"n": "x" * 70_000}])
def test_a_refused_copy_names_the_record(mem0_pair, fields):
    source, target = mem0_pair
    id, payload = str(uuid.uuid4()), {"data": "tea", "user_id": "u"}
    target.vector_store.insert([VECTORS[0]], [payload], [id])
    source.vector_store.insert([VECTORS[0]], [payload | fields], [id])
    with pytest.raises((ValueError, RefusedError), match=id):
        copy_memories(source, target)
    assert target.vector_store.get(id).payload == payload


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        (r'{"assistant" : "a", "text" : "two\\nlines"}', [], "line 1: all of its backslashes"),
        (r'{"assistant":"a","text":"a \\"quote\\""}', [], "--escapes postgres-copy"),
        (r'{"assistant":"a","id":"0","text":"two\\nlines"}', [], "line 1: all of its backslashes"),
        (
            r'{"assistant":"a","id":"0","text":"two\\nlines","metadata":{},'
            '"created_at":"2020-01-02T00:00:00+00:00","updated_at":"2020-01-02T00:00:00+00:00"}',
            [],
            "line 1: all of its backslashes",
        ),
        (
            json.dumps({"data": "tea"} | MEM0_PAYLOAD),
            ["--assistant=a", "--map=text=data", "--map=metadata=*"],
            "recallstore.mem0.copy_memories",
        ),
        (r'{"text":"\"a\""}', ["--assistant=a", "--escapes=postgres-copy"], "single backslash"),
        ('{"text": "x", "vector": [1]}', ["--assistant=a"], 'no field reads the key "vector"'),
        ('{"assistant": "b", "text": "x"}', ["--assistant=a"], 'the key "assistant"'),
        ('{"p": {"text": "x"}}', ["--assistant=a", "--map=text=p.txet"], "has no p.txet"),
        ('{"id": 1, "text": "x", "embedding": [NaN]}', ["--assistant=a"], "field embedding"),
        ('{"id": 1.5, "text": "x"}', ["--assistant=a"], "field id"),
        ('{"ids": ["1"], "documents": ["x"]}', ["--assistant=a"], 'the key "documents"'),
        ('[{"text": 1}]', ["--assistant=a"], "element 1: field text"),
        ('[{"text": "x"', ["--assistant=a"], "element 1 of the JSON array: the input is cut off"),
        ("[[]]", [], "must be a JSON object"),
        ("", ["--assistant=a", "--map=assistant=user"], "2 sources"),
    ],
)
def test_a_record_that_would_be_misread_is_refused(client, content, options, cause):
    result = run_import(content, *options)
    assert result.returncode == 1
    assert cause in result.stderr
    assert client.count_memories(["a", "b"]) == 0


def test_an_export_imports_although_it_resembles_a_misread(client, assistant):
    client.put_memory(assistant, "0", TEXTS[0], metadata=MEM0_PAYLOAD)
    exported = subprocess.check_output([BINARY, "export", f"--assistant={assistant}"], text=True)
    result = run_import(exported.replace(assistant, f"{assistant}-copy"))
    assert result.returncode == 0
    assert "warning: all backslashes" in result.stderr
    memory = client.get_memory(f"{assistant}-copy", "0")
    assert (memory.text, memory.metadata) == (TEXTS[0], MEM0_PAYLOAD)


def test_a_refused_record_imports_with_the_options_that_its_errors_name(client, assistant):
    record = {"assistant": assistant, "id": "0", "text": TEXTS[0], "metadata": MEM0_PAYLOAD}
    options = []
    for option in ("--allow-mem0-records", "--escapes json"):
        assert option in run_import(json.dumps(record), *options).stderr
        assert client.get_memory(assistant, "0") is None
        options += option.split()
    assert run_import(json.dumps(record), *options).returncode == 0
    memory = client.get_memory(assistant, "0")
    assert (memory.text, memory.metadata) == (TEXTS[0], MEM0_PAYLOAD)


def test_a_long_indented_array_keeps_every_value(client, assistant):
    texts = ['}"{', *TEXTS, "\\", "]"] * 2000
    records = [{"id": index, "text": text, "n": [10**30]} for index, text in enumerate(texts)]
    content = "\ufeff\n" + json.dumps(records, indent=2).replace("\n", "\r\n")
    assert run_import(content, f"--assistant={assistant}", "--map=metadata=*").returncode == 0
    stored = {int(each.id): (each.text, each.metadata) for each in client.list_memories(assistant)}
    assert stored == {index: (text, {"n": [10**30]}) for index, text in enumerate(texts)}
