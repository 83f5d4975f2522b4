import re
from pathlib import Path

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from clients.python.tests.test_mem0 import install_scripted_models
from tools.harness.local_cluster import DIMENSION


@pytest.mark.parametrize("path", ["README.md", "docs/python.md", "docs/python-adapters.md"])
def test_each_python_snippet_finds_its_memory(path, cluster, monkeypatch, capsys):
    monkeypatch.setenv("RECALLSTORE_DIR", str(cluster.directory))
    install_scripted_models(monkeypatch)
    embeddings = DeterministicFakeEmbedding(size=DIMENSION)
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
    exec(program, {"embed": DeterministicFakeEmbedding(size=DIMENSION).embed_query})
