"""Every client and command through a load balancer, under a path."""

import contextlib
import json
import os
import re
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from clients.python.tests.proxies import start_balancer, write_nginx_config
from recallstore import Client
from tools.harness.local_cluster import BINARY, start_cluster
from tools.harness.ports import find_free_ports

SHIPPED_FILE = Path(__file__).parents[3] / "deploy/nginx.conf"


def adapt_shipped_file(cluster, port):
    """Makes the changes that the file's first comment asks for."""
    text = SHIPPED_FILE.read_text().replace("listen 443", f"listen 127.0.0.1:{port}")
    text = text.replace("/etc/nginx/recallstore/balancer", f"{cluster.directory}/r1-1/replica")
    text = text.replace("/etc/nginx/recallstore", f"{cluster.directory}/r1-1")
    addresses = [url.partition("://")[2] for url in cluster.urls.values()]

    def repeat_line(match):
        return "".join(match[0].replace("10.0.0.1:7400", address) for address in addresses)

    return re.sub(r".*10\.0\.0\.1.*\n", repeat_line, re.sub(r".*10\.0\.0\.2.*\n", "", text))


def run_all_commands(environment, directory, replica_count):
    def run_command(*arguments):
        command = [BINARY, *arguments, "--timeout=60"]
        return subprocess.check_output(command, env=environment, cwd=directory, text=True)

    def run_json(*arguments):
        return json.loads(run_command(*arguments, "--json"))

    records = [{"assistant": name, "id": "a/../b", "text": "x" * 60_000} for name in ("a", "z/")]
    (directory / "input").write_text("\n".join(map(json.dumps, records)))
    token = run_json("import", "input")["token"]
    assert len(run_command("export", f"--token={token}").splitlines()) == 2
    run_command("delete", "z/", "a/../b", f"--token={token}")
    assert len(run_json("status")) == len(run_json("audit")) == replica_count
    run_command("keys", "create", "--role=read", "--assistant=a")
    run_command("backup", "create", "backup")
    run_command("backup", "export-deletions", "--since=backup", "deletions")
    for command in ("shard list", "cluster members", "losses list", "audit --cluster"):
        run_command(*command.split())
    run_command("compact", "--wait")


@contextlib.contextmanager
def start_shipped_balancer(directory, cluster, scheme):
    """Yields a client of the balancer, and the variables of a command that uses only it."""
    port = find_free_ports(1)
    url, ca_file = f"https://127.0.0.1:{port}/memory/", cluster.directory / "r1-1/ca.crt"
    text = adapt_shipped_file(cluster, port).replace("proxy_pass https", f"proxy_pass {scheme}")
    text = text.replace("access_log off", f"access_log {directory}/access.log")
    environment = {
        "RECALLSTORE_BALANCER": url,
        "RECALLSTORE_API_KEY": cluster.read_key().strip(),
        "RECALLSTORE_CA_CERT": ca_file,
    }
    with subprocess.Popen(write_nginx_config(directory, text), cwd=directory) as nginx:
        try:
            with Client(url, cluster.read_key(), ca_file=ca_file, timeout=60) as client:
                # The client's retries wait for nginx.
                client.count_memories("a")
                yield client, environment
        finally:
            nginx.terminate()


def check_own_writes(client):
    for index in range(20):
        client.put_memory("zoe", "a b/c", str(index))
        assert client.get_memory("zoe", "a b/c").text == str(index)
    client.delete_memory("zoe", "a b/c")


# On loopback, the members of several shards always have `http` URLs.
@pytest.mark.parametrize(("scheme", "boundaries"), [("https", []), ("http", ["m"])])
def test_the_shipped_nginx_file_serves_every_command(tmp_path, scheme, boundaries):
    with (
        start_cluster(tmp_path / "cluster", scheme=scheme, boundaries=boundaries) as cluster,
        start_shipped_balancer(tmp_path, cluster, scheme) as (client, environment),
    ):
        check_own_writes(client)
        run_all_commands(environment, tmp_path, len(cluster.urls))

        def send_request(method, path, body=None):
            headers = {"Authorization": f"Bearer {environment['RECALLSTORE_API_KEY']}"}
            url = environment["RECALLSTORE_BALANCER"] + path
            request = urllib.request.Request(url, body, headers, method=method)
            context = ssl.create_default_context(cafile=environment["RECALLSTORE_CA_CERT"])
            return json.load(urllib.request.urlopen(request, context=context))

        path = "v1/assistants/a/memories/a%20b%3Fc"
        assert send_request("PUT", path, b'{"text": "x"}')["id"] == "a b?c"
        with pytest.raises(urllib.error.HTTPError, match="404"):
            send_request("GET", "metrics")
    requests = (tmp_path / "access.log").read_text()
    for member_url in cluster.urls.values():
        assert f"POST /memory/replicas/{member_url.partition('://')[2]}/v1/compact" in requests


def has_member(membership, name):
    return any(member["name"] == name for member in membership["members"])


def wait_for_membership(cluster, member_url, condition):
    """Polls that member itself, because a change's receipt does not wait for all members."""
    headers = {"Authorization": f"Bearer {cluster.read_key().strip()}"}
    request = urllib.request.Request(f"{member_url}/v1/cluster/members", headers=headers)
    context = ssl.create_default_context(cafile=cluster.directory / "r1-1/ca.crt")
    deadline = time.monotonic() + 60
    while True:
        with urllib.request.urlopen(request, context=context) as response:
            if condition(membership := json.load(response)):
                return
        assert time.monotonic() < deadline, membership
        time.sleep(0.05)


def test_the_membership_changes_through_the_shipped_nginx_file(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", replicas_per_region=5, scheme="https") as cluster,
        start_shipped_balancer(tmp_path, cluster, "https") as (client, environment),
    ):

        def run_json(command):
            arguments = [BINARY, *command.split(), "--timeout=60", "--json"]
            return json.loads(subprocess.check_output(arguments, env=environment, cwd=tmp_path))

        os.kill(cluster.process_ids["r1-5"], signal.SIGKILL)
        check_own_writes(client)
        run_json("cluster remove r1-5 --mode=force")
        run_json("shard split s --at=m --wait")
        check_own_writes(client)
        run_json(f"cluster add r1-6 --region=r1 --shard=s1 --port={find_free_ports(2)}")
        shards = run_json("shard list")["shards"]
        assert [(each["id"], each["phase"]) for each in shards] == [
            ("s0", "complete"),
            ("s1", "complete"),
        ]
        member_urls = [each["url"] for each in shards[1]["members"] if each["name"] != "r1-6"]
        for url in member_urls:
            wait_for_membership(cluster, url, lambda body: has_member(body, "r1-6"))
        assert has_member(run_json("cluster members --shard=s1"), "r1-6")
        # Consecutive requests reach both shards, and a repeated removal succeeds.
        for option in ["", "--shard=s1"] * 4:
            run_json(f"cluster remove r1-6 --mode=force {option}")
        assert not (cluster.directory / "r1-6/replica.toml").exists()
        for url in member_urls:
            wait_for_membership(cluster, url, lambda body: "r1-6" in body["removed"])
        assert "r1-6" in run_json("cluster members --shard=s1")["removed"]


@pytest.mark.parametrize("boundaries", [[], ["m"]])
def test_commands_find_the_members_behind_a_plain_balancer(tmp_path, boundaries):
    with (
        start_cluster(tmp_path / "cluster", boundaries=boundaries) as cluster,
        start_balancer(tmp_path, cluster.urls.values(), "/memory/") as url,
    ):
        run_all_commands(cluster.build_environment([url]), tmp_path, len(cluster.urls))


def test_a_missing_ca_names_its_option(tmp_path):
    command = [BINARY, "mcp", "--assistant=a", f"--url=https://127.0.0.1:{find_free_ports(1)}/"]
    environment = {"RECALLSTORE_API_KEY": "key"}
    result = subprocess.run(command, env=environment, cwd=tmp_path, input=b"", capture_output=True)
    assert result.returncode == 1
    assert b"RECALLSTORE_CA_CERT" in result.stderr
