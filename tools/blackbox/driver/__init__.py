"""Runs clients and faults on a cluster of `tools.harness`, and records what happens."""
