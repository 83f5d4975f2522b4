"""Connects the blocking Python client to one replica."""

import recallstore


def open_python_client(cluster, replica, api_key=None):
    """The client closes with `cluster`. The default key is the root key."""
    endpoints = cluster.transport.endpoints
    client = recallstore.Client(
        endpoints.urls[replica.name],
        api_key or endpoints.api_key,
        timeout=cluster.options.timeout_s,
    )
    return cluster.exit_stack.enter_context(client)
