"""The history on disk: `DIRECTORY/STREAM/WRITER.jsonl.gz`, one JSON event per line.

Each tenant has its own stream. No request or session spans tenants, so tenants are checked in
parallel. The `control` stream has faults and cluster state, `log` has log fingerprints, and `keys`
has the requests that change, list or use API keys.
"""

import base64
import enum
import gzip
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import orjson

Json = dict[str, Any]
Watermark = dict[str, int]

CONTROL_STREAM = "control"
LOG_STREAM = "log"
KEY_STREAM = "keys"
ROLES = ("read", "write", "admin")
STATUS_NOT_SENT = -1
STATUS_NO_RESPONSE = 0
TEXT_MARKER_SUFFIX = "#text"
"""Distinguishes a marker in a text from the same marker in the metadata."""
CLOCK_BOUND_NS = 500_000_000
"""The documented distance between a key's time and the version time that a replica accepts."""
STEP_LIMIT_NS = 1_000_000
"""A timestamp that is "just above" a version exceeds it by at most this."""


class Outcome(enum.StrEnum):
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"
    UNKNOWN = "unknown"


def classify_outcome(status: int, response: Json) -> Outcome:
    if status == 200:
        return Outcome.ACKNOWLEDGED
    if status == STATUS_NOT_SENT or response.get("error", {}).get("outcome") == "refused":
        return Outcome.REFUSED
    return Outcome.UNKNOWN


def get_result_code(status: int, response: Json) -> str:
    codes = {200: "ok", STATUS_NOT_SENT: "not_sent", STATUS_NO_RESPONSE: "no_response"}
    return codes.get(status) or str(response.get("error", {}).get("code", status))


def get_tenant(assistant: str) -> str:
    return assistant.partition("-")[0]


def get_replica_name(origin: str) -> str:
    return origin.rpartition(".")[0]


def parse_token_timestamp(token: str) -> int:
    """Returns the greatest of the LEB128 integers with which the parts of `token` start."""
    timestamps = []
    for part in token.split(","):
        timestamps.append(0)
        # The part of an unknown put continues with fields that are not base64.
        for index, byte in enumerate(base64.urlsafe_b64decode(part.partition("~")[0] + "==")):
            timestamps[-1] |= (byte & 0x7F) << (7 * index)
            if byte < 0x80:
                break
    return max(timestamps)


def is_covered(target: Watermark, watermark: Watermark) -> bool:
    return all(watermark.get(origin, 0) >= sequence for origin, sequence in target.items())


class Recorder:
    """Appends the events of one process."""

    def __init__(self, directory: Path, writer_name: str) -> None:
        self.directory = directory
        self.writer_name = writer_name
        self._files: dict[str, gzip.GzipFile] = {}
        self._watermarks: dict[str, Watermark] = {}

    def record_event(self, stream: str, event: Json) -> None:
        if stream not in self._files:
            path = self.directory / stream / f"{self.writer_name}.jsonl.gz"
            path.parent.mkdir(parents=True, exist_ok=True)
            self._files[stream] = gzip.GzipFile(path, "wb", compresslevel=1)
        if "watermark" in event.get("response", {}):
            event = event | {"response": self._encode_watermark(stream, event["response"])}
        self._files[stream].write(orjson.dumps(event, option=orjson.OPT_APPEND_NEWLINE))

    def record_control(self, event_type: str, **fields: Any) -> None:
        self.record_event(CONTROL_STREAM, {"type": event_type, "time": time.monotonic(), **fields})

    def close(self) -> None:
        for file in self._files.values():
            file.close()

    def _encode_watermark(self, stream: str, response: Json) -> Json:
        # A long run has hundreds of origins, of which few change between two responses.
        encoded = dict(response)
        previous, current = self._watermarks.get(stream, {}), encoded.pop("watermark")
        self._watermarks[stream] = current
        removed = dict.fromkeys(previous.keys() - current.keys(), 0)
        encoded["watermark_delta"] = dict(current.items() - previous.items()) | removed
        return encoded


def read_events(directory: Path, stream: str) -> Iterator[Json]:
    for path in sorted((directory / stream).glob("*.jsonl.gz")):
        watermark: Watermark = {}
        with gzip.open(path) as file:
            for line in file:
                event = orjson.loads(line)
                if "watermark_delta" in (response := event.get("response", {})):
                    watermark = response["watermark"] = watermark | response.pop("watermark_delta")
                yield event


def list_tenants(directory: Path) -> list[str]:
    shared_streams = {CONTROL_STREAM, LOG_STREAM, KEY_STREAM}
    return sorted({path.name for path in directory.iterdir()} - shared_streams)
