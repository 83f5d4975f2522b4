"""Every client and command through a load balancer, under a path."""

import json
import re
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from clients.python.tests.local_cluster import BINARY, start_cluster
from clients.python.tests.proxies import start_balancer, write_nginx_config
from recallstore import Client
from tools.blackbox.harness.ports import find_free_ports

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


# On loopback, the members of several shards always have `http` URLs.
@pytest.mark.parametrize(("scheme", "boundaries"), [("https", []), ("http", ["m"])])
def test_the_shipped_nginx_file_serves_every_command(tmp_path, scheme, boundaries):
    port = find_free_ports(1)
    url, ca_file = f"https://127.0.0.1:{port}/memory/", tmp_path / "cluster/r1-1/ca.crt"
    with start_cluster(tmp_path / "cluster", scheme=scheme, boundaries=boundaries) as cluster:
        text = adapt_shipped_file(cluster, port).replace("proxy_pass https", f"proxy_pass {scheme}")
        text = text.replace("access_log off", f"access_log {tmp_path}/access.log")
        with subprocess.Popen(write_nginx_config(tmp_path, text), cwd=tmp_path) as nginx:
            try:
                with Client(url, cluster.read_key(), ca_file=ca_file, timeout=60) as client:
                    for index in range(20):
                        client.put_memory("zoe", "a b/c", str(index))
                        assert client.get_memory("zoe", "a b/c").text == str(index)
                    client.delete_memory("zoe", "a b/c")
                environment = {
                    "RECALLSTORE_BALANCER": url,
                    "RECALLSTORE_API_KEY": cluster.read_key(),
                    "RECALLSTORE_CA_CERT": ca_file,
                }
                run_all_commands(environment, tmp_path, len(cluster.urls))

                def send_request(method, path, body=None):
                    headers = {"Authorization": f"Bearer {cluster.read_key().strip()}"}
                    request = urllib.request.Request(url + path, body, headers, method=method)
                    context = ssl.create_default_context(cafile=ca_file)
                    return json.load(urllib.request.urlopen(request, context=context))

                path = "v1/assistants/a/memories/a%20b%3Fc"
                assert send_request("PUT", path, b'{"text": "x"}')["id"] == "a b?c"
                with pytest.raises(urllib.error.HTTPError, match="404"):
                    send_request("GET", "metrics")
            finally:
                nginx.terminate()
    requests = (tmp_path / "access.log").read_text()
    for member_url in cluster.urls.values():
        assert f"POST /memory/replicas/{member_url.partition('://')[2]}/v1/compact" in requests


@pytest.mark.parametrize("boundaries", [[], ["m"]])
def test_commands_find_the_members_behind_a_plain_balancer(tmp_path, boundaries):
    with (
        start_cluster(tmp_path / "cluster", boundaries=boundaries) as cluster,
        start_balancer(tmp_path, cluster.urls.values(), "/memory/") as url,
    ):
        run_all_commands(cluster.build_environment([url]), tmp_path, len(cluster.urls))
