"""Checks of the console and the metrics, with real replicas and a real browser."""
