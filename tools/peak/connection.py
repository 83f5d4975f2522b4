"""A persistent connection to one replica, since a TLS handshake costs more than a sample."""

import http.client
import json
import ssl
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit


class ReplicaConnection:
    def __init__(self, url: str, ca_file: Path, timeout_seconds: float) -> None:
        parts = urlsplit(url)
        self._connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)
        if parts.scheme == "https":
            context = ssl.create_default_context(cafile=ca_file)
            self._connection = http.client.HTTPSConnection(
                parts.netloc, timeout=timeout_seconds, context=context
            )

    def send_request(
        self, method: str, path: str, api_key: str = "", body: Any = None
    ) -> tuple[int, bytes]:
        """Returns the status and the body. After an `OSError`, the next call connects again."""
        headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        if body is not None:
            headers["Content-Type"], body = "application/json", json.dumps(body)
        try:
            self._connection.request(method, path, body, headers)
            response = self._connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()
            raise OSError(f"{method} {path}: {error!r}") from error

    def fetch_json(self, method: str, path: str, api_key: str, body: Any = None) -> Any:
        status, content = self.send_request(method, path, api_key, body)
        if status != 200:
            raise OSError(f"{method} {path} got status {status}: {content.decode()}")
        return json.loads(content)


def read_admin_key(cluster_directory: Path) -> str:
    return (cluster_directory / "admin.key").read_text().strip()
