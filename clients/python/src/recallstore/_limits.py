"""The input limits of the HTTP API that the client has to know."""

MAX_ASSISTANT_BYTES = 256
MAX_ID_BYTES = 512
MAX_METADATA_BYTES = 64 << 10
MAX_BODY_BYTES = 32 << 20
MAX_K = 1000
MAX_KEYWORDS_BYTES = 4 << 10
MAX_LIST_LIMIT = 10_000
MAX_BATCH_OPERATIONS = 1000
MAX_NAMED_ASSISTANTS = 100
MAX_FILTER_VALUES = 10_000

BATCH_SIZE = 200
"""This many of the largest memories fit in one request body, unless their JSON needs escapes."""
