"""Sends the load through the Python client, whose attempts and results become the history."""
