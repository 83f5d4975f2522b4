"""The server settings of a peer's nodes."""

from collections.abc import Sequence

SYNCHRONOUS_NODE_COUNT = 2
ASYNCHRONOUS_PREFIX = "async."


def select_settings(settings: Sequence[str], node_index: int) -> dict[str, str]:
    """Parses the `NAME=VALUE` settings that apply to a node. The last value of a name wins.

    `async.NAME=VALUE` applies only to the replicas that a commit does not wait for.
    """
    selected = {}
    for setting in settings:
        if node_index >= SYNCHRONOUS_NODE_COUNT or not setting.startswith(ASYNCHRONOUS_PREFIX):
            name, _, value = setting.removeprefix(ASYNCHRONOUS_PREFIX).partition("=")
            selected[name] = value
    return selected
