"""The types of the caller's arguments, and their encoding in a request."""

import base64
import json
import struct
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import datetime
from typing import Any, ClassVar, Literal, Protocol, TypedDict

from msgspec import UNSET as UNSET
from msgspec import UnsetType

from recallstore._limits import MAX_BODY_BYTES

MAX_HEADER_BYTES = 64 << 10


class Array(Protocol):
    """A NumPy array, without a dependency on NumPy."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def astype(self, dtype: str, /) -> Any: ...


@dataclass(frozen=True)
class Prefix:
    """Selects the assistants whose names start with `text`. `Prefix("")` selects all."""

    text: str


Embedding = Sequence[float] | Array
JsonObject = Mapping[str, Any]
Scope = str | Sequence[str] | Prefix
"""One assistant, up to 100 named assistants, or those with a prefix."""
Durability = Literal["replica", "region"]


class WriteOptions(TypedDict, total=False):
    idempotency_key: str | None
    durability: Durability | None


@dataclass(frozen=True, kw_only=True)
class Content:
    metadata: JsonObject | None = None
    embedding: Embedding | UnsetType | None = UNSET
    """`None` stores no embedding."""
    created_at: datetime | None = None
    updated_at: datetime | None = None
    expires_at: datetime | UnsetType | None = UNSET
    """From this time on, reads omit the memory. In an update, `None` clears it."""


@dataclass(frozen=True)
class Add(Content):
    """Stores a memory under a generated id."""

    op: ClassVar[str] = "add"
    text: str


@dataclass(frozen=True)
class Put(Content):
    """Creates or replaces the memory `id`."""

    op: ClassVar[str] = "put"
    id: str
    text: str


@dataclass(frozen=True)
class Update(Content):
    """Replaces the given fields of the existing memory `id`."""

    op: ClassVar[str] = "update"
    id: str
    _: KW_ONLY
    text: str | None = None
    metadata_patch: JsonObject | None = None
    """Sets these top-level keys of the metadata, and removes those that are `None`."""
    if_match: str | None = None


@dataclass(frozen=True)
class Delete:
    """Deletes the memory `id`, which may be absent."""

    op: ClassVar[str] = "delete"
    id: str


BatchOperation = Add | Put | Update | Delete


def encode_fields(operation: BatchOperation) -> dict[str, Any]:
    fields = {name: value for name, value in vars(operation).items() if value is not None}
    if isinstance(operation, Content):
        if (embedding := operation.embedding) is UNSET:
            del fields["embedding"]
        else:
            fields["embedding"] = None if embedding is None else encode_embedding(embedding)
        if operation.expires_at is UNSET:
            del fields["expires_at"]
        elif isinstance(operation, Update):
            fields["expires_at"] = operation.expires_at
    return fields


def encode_embedding(embedding: Embedding) -> str:
    """Returns the base64 of `embedding` as little-endian f32."""
    if isinstance(embedding, Sequence) and not isinstance(embedding, str | bytes | bytearray):
        try:
            packed = struct.pack(f"<{len(embedding)}f", *embedding)
        except (struct.error, OverflowError) as error:
            raise ValueError(f"embedding must be a flat sequence of f32 values: {error}") from None
    elif isinstance(embedding, Sequence) or not hasattr(embedding, "astype"):
        type_name = type(embedding).__name__
        raise TypeError(f"embedding has type {type_name}, but must be a list or a NumPy array")
    elif len(embedding.shape) != 1:
        raise ValueError(f"embedding has shape {embedding.shape}, but must have one axis")
    else:
        packed = embedding.astype("<f4").tobytes()
    return base64.b64encode(packed).decode()


def convert_to_json(value: object) -> object:
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"datetime {value} must have a time zone")
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a value of type {type(value).__name__} cannot be encoded as JSON")


# msgspec would silently encode NaN as null.
encode_json = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=convert_to_json
).encode


# The sizes are checked here because a replica may close the connection of an oversized request,
# which would leave the outcome of a write unknown.
def encode_body(body: JsonObject) -> bytes:
    content = encode_json(body).encode()
    check_size("the request body", len(content), MAX_BODY_BYTES)
    return content


def encode_header(name: str, value: str) -> bytes:
    # The message omits `value`, which may be a secret.
    if not (isinstance(value, str) and value.isascii() and value.isprintable()):
        raise ValueError(f"{name} must be a string of printable ASCII characters")
    content = value.strip().encode()
    check_size(name, len(content), MAX_HEADER_BYTES)
    return content


def check_size(name: str, byte_count: int, max_bytes: int) -> None:
    if not 1 <= byte_count <= max_bytes:
        raise ValueError(f"{name} has {byte_count} bytes, but must have from 1 to {max_bytes}")
