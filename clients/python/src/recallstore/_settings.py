"""Finds a cluster's URLs and credentials in arguments, the environment or its directory."""

import ipaddress
import os
import re
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from recallstore._authority import AuthorityFile
from recallstore._inputs import encode_header

Urls = str | Sequence[str] | Mapping[str, str | Sequence[str]]
FilePath = str | os.PathLike[str]


class Address(NamedTuple):
    url: str
    scheme: bytes
    host: bytes
    port: int | None
    path_prefix: bytes = b""

    def get_port(self) -> int:
        return self.port or (443 if self.scheme == b"https" else 80)


@dataclass(frozen=True)
class Settings:
    address_groups: list[list[Address]]
    """In failover order. The replicas of one group are equally near."""
    authorization: bytes = field(repr=False)
    authority: AuthorityFile | None
    """`None` selects the system's certificate store."""
    direct_routing: bool = False
    region: str | None = None
    """The nearest one, if it is known."""


def load_settings(
    urls: Urls | None,
    api_key: str | None,
    directory: FilePath | None,
    region: str | None,
    ca_file: FilePath | None,
    direct_routing: bool = False,
) -> Settings:
    if urls is not None and directory is not None:
        raise ValueError("pass either urls or directory, but not both")
    if urls is None and directory is None:
        urls = os.getenv("RECALLSTORE_URL") or None
    if api_key is None:
        api_key = os.getenv("RECALLSTORE_API_KEY") or None
    ca_file = ca_file or os.getenv("RECALLSTORE_CA_CERT")
    if urls is None:
        root = Path(directory or os.getenv("RECALLSTORE_DIR") or "cluster")
        urls, cluster_ca_file = read_members(root)
        ca_file = ca_file or cluster_ca_file
        if api_key is None:
            api_key = (root / "admin.key").read_text(encoding="utf-8-sig")
    elif api_key is None:
        # The admin key of a directory must never reach a URL that came from elsewhere.
        raise ValueError("urls needs api_key, or the variable RECALLSTORE_API_KEY")

    # With direct routing, `region` also ranks the members of the shard map.
    is_ranked = isinstance(urls, Mapping) or not direct_routing
    url_groups = group_urls(urls, region if is_ranked else None)
    groups = [list(map(parse_address, group)) for group in url_groups if group]
    if region is None and isinstance(urls, Mapping):
        region = next(iter(urls), None)
    if region is None and direct_routing:
        raise ValueError("direct_routing needs region, or urls that map each region to its URLs")
    if not groups:
        raise ValueError("urls is empty, but must name at least one replica")
    uses_tls = any(address.scheme == b"https" for group in groups for address in group)
    authority = AuthorityFile(ca_file) if uses_tls and ca_file else None
    authorization = b"Bearer " + encode_header("api_key", api_key.strip())
    return Settings(groups, authorization, authority, direct_routing, region)


def read_members(directory: Path) -> tuple[dict[str, list[str]], Path]:
    """Returns the URLs of each region, of all shards, and the path of the CA certificate."""
    paths = sorted(directory.glob("*/replica.toml"))
    if not paths:
        raise FileNotFoundError(
            f"there is no cluster in {directory.absolute()}; "
            "run `recallstore cluster up`, or pass directory or urls"
        )
    # A file lists only the members of its own shard.
    configs_by_shard: dict[str | None, dict[str, Any]] = {}
    for path in paths:
        config = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        configs_by_shard.setdefault(config.get("shard", {}).get("id"), config)
    configs = list(configs_by_shard.values())
    regions = {each["url"]: each["region"] for config in configs for each in config["members"]}
    urls: dict[str, list[str]] = {}
    for url, region in regions.items():
        urls.setdefault(region, []).append(url)
    return urls, paths[0].parent / configs[0]["ca_certificate_file"]


def group_urls(urls: Urls, region: str | None) -> list[list[str]]:
    if not isinstance(urls, Mapping):
        if region is not None:
            raise ValueError(f"region is {region!r}, so urls must map each region to its URLs")
        return [[url] for url in split_urls(urls)]
    if region is not None and region not in urls:
        raise ValueError(f"region is {region!r}, but must be one of {list(urls)}")
    return [split_urls(urls[name]) for name in sorted(urls, key=lambda name: name != region)]


def split_urls(urls: str | Sequence[str]) -> list[str]:
    return urls.replace(",", " ").split() if isinstance(urls, str) else list(urls)


def parse_address(url: str) -> Address:
    parts = urlsplit(url)
    url = url.rstrip("/")
    if "@" in parts.netloc:
        raise ValueError("a URL must not contain credentials; pass api_key instead")
    path = parts.path.rstrip("/")
    forms = (f"http://{parts.netloc}{path}", f"https://{parts.netloc}{path}")
    if not parts.hostname or url not in forms or not re.fullmatch("[!-~]*", path):
        raise ValueError(f"URL {url!r} must have the form http[s]://HOST[:PORT][/PATH]")
    if parts.scheme == "http" and not is_loopback(parts.hostname):
        raise ValueError(f"URL {url!r} would send the API key unencrypted; use https")
    host = parts.hostname.encode("idna")
    return Address(url, parts.scheme.encode(), host, parts.port, path.encode())


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
