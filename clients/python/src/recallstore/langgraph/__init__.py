"""A LangGraph `BaseStore`. Needs the extra `recallstore[langgraph]`."""

from recallstore.langgraph._store import RecallStore

__all__ = ["RecallStore"]
