import subprocess

import pytest

from recallstore import Client, RefusedError
from tools.harness.local_cluster import BINARY

URL = "http://127.0.0.1:1"


def test_default_is_the_cluster_in_the_working_directory(cluster, assistant, monkeypatch):
    monkeypatch.chdir(cluster.directory.parent)
    with Client() as client:
        assert client.search_memories(assistant, "text").replica in cluster.urls


def test_urls_from_the_environment_never_get_the_admin_key(cluster, assistant, monkeypatch):
    monkeypatch.setenv("RECALLSTORE_DIR", str(cluster.directory))
    monkeypatch.setenv("RECALLSTORE_URL", f"{cluster.urls['r1-2']}/, {cluster.urls['r1-1']}")
    with pytest.raises(ValueError, match="RECALLSTORE_API_KEY"):
        Client()
    monkeypatch.setenv("RECALLSTORE_API_KEY", cluster.read_key())
    with Client() as client:
        assert client.search_memories(assistant, "text").replica in cluster.urls


def test_admin_key_may_have_a_byte_order_mark(cluster, assistant, tmp_path):
    (tmp_path / "r1-1").symlink_to(cluster.directory / "r1-1")
    (tmp_path / "admin.key").write_text(f"{cluster.read_key()}\r\n", encoding="utf-8-sig")
    with Client(directory=tmp_path) as client:
        assert client.search_memories(assistant, "text").replica in cluster.urls


def test_wrong_key_is_refused(cluster, assistant):
    with (
        Client(api_key="wrong", directory=cluster.directory) as client,
        pytest.raises(RefusedError) as raised,
    ):
        client.add_memory(assistant, "text")
    assert raised.value.code == "unauthorized"


def test_missing_cluster_names_the_directory(tmp_path):
    with pytest.raises(FileNotFoundError, match=f"no cluster in {tmp_path}"):
        Client(directory=tmp_path)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"urls": []}, "urls is empty"),
        ({"urls": "localhost:7400"}, "must have the form"),
        ({"urls": URL + "/v1?query"}, "must have the form"),
        ({"urls": "http://replica.invalid"}, "unencrypted"),
        ({"urls": "https://user:secret@replica.invalid"}, "credentials"),
        ({"urls": {"eu": URL}, "region": "us"}, "must be one of"),
        ({"region": "us"}, "must map each region"),
        ({"directory": "cluster"}, "not both"),
        ({"api_key": "secret\nkey"}, "api_key"),
        ({"token": "secret\ntoken"}, "token"),
        ({"timeout": 0}, "timeout is 0"),
        ({"max_concurrency": 0}, "max_concurrency is 0"),
    ],
)
def test_invalid_setting_is_named_without_secrets(arguments, message):
    with pytest.raises(ValueError, match=message) as raised:
        Client(**{"urls": URL, "api_key": "secret", **arguments})
    assert "secret" not in str(raised.value)


def test_key_with_a_prefix_writes_only_in_its_scope(cluster, assistant):
    options = [f"--dir={cluster.directory}", "--role=write", f"--prefix={assistant}"]
    api_key = subprocess.check_output([BINARY, "keys", "create", *options], text=True)
    with Client(api_key=api_key, directory=cluster.directory, timeout=60) as client:
        client.add_memory(assistant, "text")
        assert list(client.list_assistants()) == [assistant]
        with pytest.raises(RefusedError) as raised:
            client.add_memory("other", "text")
    assert raised.value.code == "forbidden"
