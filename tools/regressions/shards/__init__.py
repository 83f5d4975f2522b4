"""Clusters with several shards, and their growth."""
