"""The client of recallstore, a replicated memory store for AI assistants."""

from recallstore._client import AsyncClient, Client
from recallstore._errors import (
    PreconditionFailedError,
    RecallstoreError,
    RefusedError,
    UnavailableError,
    UnknownOutcomeError,
)
from recallstore._inputs import (
    UNSET,
    Add,
    BatchOperation,
    Delete,
    Embedding,
    Prefix,
    Put,
    Scope,
    Update,
)
from recallstore._responses import (
    Deletion,
    Entry,
    EraseReceipt,
    Memory,
    Receipt,
    ScoredMemory,
    SearchResponse,
    Trace,
)

__all__ = [
    "UNSET",
    "Add",
    "AsyncClient",
    "BatchOperation",
    "Client",
    "Delete",
    "Deletion",
    "Embedding",
    "Entry",
    "EraseReceipt",
    "Memory",
    "PreconditionFailedError",
    "Prefix",
    "Put",
    "RecallstoreError",
    "Receipt",
    "RefusedError",
    "Scope",
    "ScoredMemory",
    "SearchResponse",
    "Trace",
    "UnavailableError",
    "UnknownOutcomeError",
    "Update",
]
