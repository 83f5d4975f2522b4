"""Changes the embedding model of an assistant while it serves (docs/embeddings.md).

`old` and `new` are clients whose `embed` is the old and the new model. Writers that use the new
model add `IS_NEW` to the metadata of each memory.
"""

import contextlib

from recallstore import Client, PreconditionFailedError, ScoredMemory, Update

IS_OLD = {"model": {"$ne": "new"}}
IS_NEW = {"model": "new"}


def search_memories(
    old: Client, new: Client, assistant: str, query: str, k: int = 10
) -> list[ScoredMemory]:
    """Searches each model's memories with that model."""
    # In this order, and in one session, a memory that is converted meanwhile is not missed.
    old_session = old.create_session(new.token)
    old_hits = old_session.search_memories(assistant, query, filter=IS_OLD, k=k).results
    new_session = new.create_session(old_session.token)
    new_hits = new_session.search_memories(assistant, query, filter=IS_NEW, k=k).results
    # The scores of two models are not comparable, so the ranks are interleaved.
    ranked = sorted([*enumerate(new_hits), *enumerate(old_hits)], key=lambda pair: pair[0])
    return list({hit.id: hit for _, hit in ranked}.values())[:k]


def convert_assistant(new: Client, assistant: str) -> None:
    """Embeds the old memories again, in atomic batches of 1,000. That sets their `updated_at`."""
    while memories := list(new.list_memories(assistant, filter=IS_OLD, limit=1000)):
        updates = [
            Update(each.id, text=each.text, metadata_patch=IS_NEW, if_match=each.etag)
            for each in memories
        ]
        # If a memory has changed since the list, the next iteration reads it again.
        with contextlib.suppress(PreconditionFailedError):
            new.write_batch(assistant, updates)
