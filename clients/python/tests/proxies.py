"""Real reverse proxies in front of a replica, with their default handling of requests."""

import contextlib
import http.client
import os
import shutil
import subprocess
import time

import pytest

from tools.harness.ports import find_free_ports

# With a trailing slash in `proxy_pass`, nginx forwards the decoded and normalized path.
PROXIES = ["nginx", "nginx-trailing-slash", "traefik"]
START_TIMEOUT_S = 60

without_proxies = pytest.mark.parametrize("urls", ["direct"], indirect=True)
"""Marks a test whose kinds of request already pass through the proxies in other tests."""


def configure_nginx(directory, port, upstream_url, path="/", upstream_block=""):
    location = f"location {path} {{ proxy_pass {upstream_url}; }}"
    server_block = f"server {{ listen 127.0.0.1:{port}; {location} }}"
    return write_nginx_config(directory, upstream_block + server_block)


def write_nginx_config(directory, http_directives):
    """Returns the command that runs nginx with that configuration."""
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    temporary_paths = "".join(f"{module}_temp_path {module};" for module in modules)
    # Under root, the workers would otherwise run as a user that cannot access `directory`.
    user = "user root;" if os.geteuid() == 0 else ""
    (directory / "nginx.conf").write_text(f"""
        daemon off; pid nginx.pid; error_log stderr; {user}
        events {{}}
        http {{
            access_log off; {temporary_paths}
            {http_directives}
        }}
    """)
    return ["nginx", "-p", directory, "-c", "nginx.conf"]


def configure_traefik(directory, port, upstream_url):
    if not shutil.which("traefik"):
        pytest.skip("traefik is not on PATH; scripts/install-proxies needs micromamba for it")
    (directory / "routes.toml").write_text(f"""
        http.routers.replica = {{ rule = "PathPrefix(`/`)", service = "replica" }}
        http.services.replica.loadBalancer.servers = [{{ url = "{upstream_url}" }}]
    """)
    return [
        "traefik",
        f"--entrypoints.web.address=127.0.0.1:{port}",
        f"--providers.file.filename={directory / 'routes.toml'}",
        "--global.checknewversion=false",
        "--global.sendanonymoususage=false",
    ]


def is_forwarding(port, path):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        try:
            connection.request("GET", f"{path}/healthz")
        except ConnectionRefusedError:
            return False
        return connection.getresponse().status == 200


def start_proxy(name, directory, upstream_url):
    """Returns a context that gives the URL of the proxy `name`, which is one of `PROXIES`."""
    port = find_free_ports(1)
    configure_proxy = configure_traefik if name == "traefik" else configure_nginx
    suffix = "/" if name == "nginx-trailing-slash" else ""
    command = configure_proxy(directory, port, upstream_url + suffix)
    return run_proxy(command, directory, port)


def start_balancer(directory, upstream_urls, path):
    """Like `start_proxy`, for an nginx that serves `upstream_urls` in turn under `path`."""
    port = find_free_ports(1)
    servers = "".join(f"server {url.removeprefix('http://')};" for url in upstream_urls)
    upstream_block = f"upstream replicas {{ {servers} }}"
    command = configure_nginx(directory, port, "http://replicas/", path, upstream_block)
    return run_proxy(command, directory, port, path)


@contextlib.contextmanager
def run_proxy(command, directory, port, path=""):
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_S
            while not is_forwarding(port, path.rstrip("/")):
                assert process.poll() is None, f"{command[0]} exited"
                assert time.monotonic() < deadline, f"{command[0]} does not forward requests"
                time.sleep(0.02)
            yield f"http://127.0.0.1:{port}{path}"
        finally:
            process.terminate()
