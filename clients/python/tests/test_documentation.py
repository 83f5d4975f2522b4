import inspect
import pydoc
import re
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import AsyncClient, Client, Memory
from tools.harness.local_cluster import DIMENSION


@pytest.mark.parametrize("path", ["README.md", "docs/python.md", "docs/python-adapters.md"])
def test_each_python_snippet_finds_its_memory(path, cluster, monkeypatch, capsys):
    monkeypatch.setenv("RECALLSTORE_DIR", str(cluster.directory))
    install_scripted_models(monkeypatch)
    embeddings = DeterministicFakeEmbedding(size=DIMENSION)
    model = SimpleNamespace(encode=embeddings.embed_documents)
    models = SimpleNamespace(SentenceTransformer=lambda name: model)
    monkeypatch.setitem(sys.modules, "sentence_transformers", models)
    text = (Path(__file__).parents[3] / path).read_text()
    snippets = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    assert snippets
    for snippet in snippets:
        exec(snippet, {"embeddings": embeddings, "embed": embeddings.embed_documents})
        assert "tea" in capsys.readouterr().out


def test_the_assertions_of_the_search_guide_hold(cluster, monkeypatch):
    monkeypatch.setenv("RECALLSTORE_DIR", str(cluster.directory))
    text = (Path(__file__).parents[3] / "docs/search.md").read_text()
    program = "\n".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL))
    assert "assert" in program
    exec(program, {"embed_text": DeterministicFakeEmbedding(size=DIMENSION).embed_query})


@pytest.mark.parametrize(
    ("client_type", "iterator_type"), [(Client, Iterator), (AsyncClient, AsyncIterator)]
)
def test_help_shows_the_results_of_the_methods(client_type, iterator_type):
    assert inspect.signature(client_type.get_memory).return_annotation == Memory | None
    assert inspect.signature(client_type.list_memories).return_annotation == iterator_type[Memory]
    assert "Generator" not in pydoc.render_doc(client_type)
