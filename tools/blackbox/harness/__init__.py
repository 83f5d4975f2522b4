"""Runs replicas, clients and faults, and records what happens."""
